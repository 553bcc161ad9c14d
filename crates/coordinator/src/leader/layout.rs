//! Telling readers where a file's chunks are, and when that changes.

use std::sync::Arc;

use protocol::messages::LONG_POLL;
use protocol::messages::layout::{Beyond, Layout, Locate, Watch};
use protocol::{Refusal, Version};

use super::Leader;

impl Leader {
    pub async fn locate(self: Arc<Self>, locate: Locate) -> Result<Layout, Refusal> {
        let turn = self.look_ups.acquire().await;
        self.confirm().await?;
        let locate = Locate { limit: locate.limit.min(self.tuning.chunks_per_layout), ..locate };
        let mut layout = self.layout(&locate)?;
        drop(turn);
        // A reader would find that the primary hasn't heard of the lease. Its steward settles that within a nudge.
        while let Beyond::Open(lease) = &layout.beyond
            && !self.is_announced(lease.id)
        {
            let news = self.news.next(locate.file);
            layout = self.layout(&locate)?;
            if matches!(&layout.beyond, Beyond::Open(lease) if !self.is_announced(lease.id)) {
                runtime::timeout(LONG_POLL, news).await.map_err(|_| Refusal::InDoubt)?;
            }
        }
        if let Beyond::Unsealed { lease, verified, .. } = &mut layout.beyond
            && let Some(ward) = self.wards.lock().get(lease)
        {
            verified.extend(ward.verified.iter().filter(|chunk| chunk.handle.index >= locate.from).cloned());
        }
        Ok(layout)
    }

    fn layout(&self, locate: &Locate) -> Result<Layout, Refusal> {
        self.read(|catalog| {
            let roster = self.roster.read();
            catalog.layout(locate, |disk| roster.is_answering(disk))
        })
    }

    pub async fn watch(self: Arc<Self>, Watch { file, past }: Watch) -> Result<Version, Refusal> {
        let deadline = runtime::now() + LONG_POLL;
        self.confirm().await?;
        loop {
            let news = self.news.next(file);
            let version = self.read(|catalog| catalog.live_file(file).map(|file| file.version))?;
            if version > past || runtime::timeout_at(deadline, news).await.is_err() {
                return Ok(version);
            }
        }
    }
}
