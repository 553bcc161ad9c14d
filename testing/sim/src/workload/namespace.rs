//! A user with a directory of its own, who knows what each answer about it has to be.

use std::collections::BTreeMap;
use std::rc::Rc;

use client::{Client, Error, ErrorKind};
use protocol::FileId;

use crate::Cluster;
use crate::promises::one_history::on_answer;

pub(super) async fn run(cluster: Rc<Cluster>, client: Client) {
    while !cluster.is_liveness_phase.get() {
        let dir = format!("/users/{:x}", cluster.random().number());
        // After an unknown outcome it no longer knows what the directory holds, so it starts a new one.
        if let Err(error) =
            (User { cluster: &cluster, client: &client, dir, files: BTreeMap::new(), created: 0 })
                .work()
                .await
        {
            assert!(error.kind() != ErrorKind::Failed, "a sound change to the namespace failed: {error}");
            cluster.sleep_between_ms(50, 500).await;
        }
    }
}

struct User<'a> {
    cluster: &'a Cluster,
    client: &'a Client,
    dir: String,
    files: BTreeMap<String, FileId>,
    created: u32,
}

impl User<'_> {
    async fn work(mut self) -> Result<(), Error> {
        self.client.make_directory(&self.dir).await?;
        while !self.cluster.is_liveness_phase.get() {
            self.cluster.sleep_between_ms(20, 1000).await;
            let random = self.cluster.random();
            let known = self.files.keys().nth(random.below(self.files.len())).cloned();
            match (known, random.below(5)) {
                (None, _) | (_, 0) => self.create().await?,
                (Some(name), 1 | 2) => self.rename(name, format!("renamed{}", random.below(3))).await?,
                (Some(name), 3) => {
                    self.client.remove(&self.path(&name), false).await?;
                    self.files.remove(&name);
                }
                (Some(_), _) => self.list().await?,
            }
        }
        self.list().await
    }

    async fn create(&mut self) -> Result<(), Error> {
        self.created += 1;
        let name = format!("created{}", self.created);
        let file = self.client.open(&self.path(&name), true).await?.file;
        self.files.insert(name, file);
        Ok(())
    }

    async fn rename(&mut self, from: String, to: String) -> Result<(), Error> {
        if from == to {
            return Ok(());
        }
        let replace = self.cluster.random().one_in(2);
        let renamed = match self.client.rename(&self.path(&from), &self.path(&to), replace).await {
            Err(Error::Exists(_)) => false,
            other => other.map(|()| true)?,
        };
        on_answer("whether a rename went ahead", renamed, replace || !self.files.contains_key(&to));
        if renamed {
            let file = self.files.remove(&from).expect("it is known");
            self.files.insert(to, file);
        }
        Ok(())
    }

    async fn list(&self) -> Result<(), Error> {
        let entries = self.client.list(&self.dir).await?.into_iter();
        let files = entries.filter_map(|entry| Some((entry.name, entry.file?.id))).collect();
        on_answer("a listing", &files, &self.files);
        Ok(())
    }

    fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.dir)
    }
}
