//! No client can deny the others their service, whatever it sends.

use std::rc::Rc;
use std::time::Duration;

use client::AppendOptions;

use crate::Cluster;

/// How long an honest append may take under attack. With no attack, it takes well under a second.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// For this long, one new client after another connects and appends to the file that is being attacked.
pub(crate) async fn appends_go_on(cluster: Rc<Cluster>, time: Duration) {
    let (began, file) = (runtime::now(), cluster.files()[0].clone());
    while began.elapsed() < time {
        let append = async {
            let options = AppendOptions { create: false, ..AppendOptions::default() };
            let appender = cluster.patient_client().appender_with(&file.path, options).await?;
            Ok::<_, client::Error>(cluster.append(&appender, "honest".into()).await?.await?)
        };
        let outcome = runtime::timeout(STALL_TIMEOUT, append).await;
        require!(
            matches!(outcome, Ok(Ok(_))),
            "an honest append was given {STALL_TIMEOUT:?}, and got {outcome:?}"
        );
        runtime::sleep(Duration::from_millis(500)).await;
    }
}

pub(crate) fn no_elections(cluster: &Cluster, reigns_before: usize) {
    let elections = cluster.ledger.borrow().reign_count() - reigns_before;
    require!(elections == 0, "with no fault but a hostile client, the leader changed {elections} times");
}
