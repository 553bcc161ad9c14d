//! No client can deny the others their service, whatever it sends.

use std::fmt::Debug;
use std::rc::Rc;
use std::time::Duration;

use client::{AppendOptions, Error, ReadOptions, Start};
use protocol::Offset;

use crate::workload::readers::FileReader;
use crate::{Cluster, QueueFile};

/// How long an honest append or a short read may take under attack.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

const READ_DELAY: Duration = Duration::from_millis(500);

/// For this long, one new client after another connects and appends to the file that is being attacked, and another
/// reads from there to the end a little later.
pub(crate) async fn honest_clients_go_on(cluster: Rc<Cluster>, time: Duration) {
    let (began, file) = (runtime::now(), cluster.files()[0].clone());
    while began.elapsed() < time {
        let append = async || {
            let options = AppendOptions { create: false, ..AppendOptions::default() };
            let appender = cluster.operator_client().appender_with(&file.path, options).await?;
            Ok(cluster.append(&appender, "honest".into()).await?.await?)
        };
        let offset = promptly("append", append()).await;
        let index = cluster.chunk_size().index_of(offset);
        if !cluster.wire_state.borrow_mut().file(file.id).is_in_concurrent_range(index) {
            runtime::sleep(READ_DELAY).await;
            promptly("read", read_from(&cluster, &file, offset)).await;
            continue;
        }
        // From that offset on is all that the higher leases have ever taken. A cursor gives only what is as recent, and
        // another append leaves it a record that it must deliver.
        let client = cluster.operator_client();
        let reader = FileReader::new(&cluster, &client, file.clone());
        let opening = reader.open_at_the_end("scan from the end", ReadOptions::default());
        let (read, at_the_end) = promptly("search for the end", opening).await;
        promptly("append", append()).await;
        runtime::sleep(READ_DELAY).await;
        promptly("read", reader.scan_on(read, &at_the_end)).await;
    }
}

/// A read from a bare offset must stop at a resend whose first copy may be gone, which takes a loss or a trim below level 3.
/// A seek must then get through.
async fn read_from(cluster: &Cluster, file: &QueueFile, offset: Offset) -> Result<(), Error> {
    let client = cluster.operator_client();
    let reader = FileReader::new(cluster, &client, file.clone());
    match reader.scan(Start::Offset(offset), None).await {
        Err(Error::MayRepeat { offset: resend }) if reader.may_repeat(resend) => {
            reader.scan(Start::Seek(offset), None).await
        }
        outcome => outcome,
    }
}

async fn promptly<T: Debug>(what: &str, work: impl Future<Output = Result<T, Error>>) -> T {
    let outcome = runtime::timeout(STALL_TIMEOUT, work).await;
    require!(
        matches!(outcome, Ok(Ok(_))),
        "an honest {what} was given {STALL_TIMEOUT:?}, and got {outcome:?}"
    );
    outcome.expect("it was in time").expect("it succeeded")
}

pub(crate) fn no_elections(cluster: &Cluster, epochs_before: usize) {
    let elections = cluster.wire_state.borrow().epoch_count() - epochs_before;
    require!(elections == 0, "with no fault but a hostile client, the leader changed {elections} times");
}
