//! Answering a request for a list, by scanning the replica if need be.

use std::sync::Arc;

use protocol::Refusal;
use protocol::messages::kafka_batches::{BatchList, ListBatches};
use protocol::messages::places::SEARCH_READ_BYTES;

use super::Origin;
use crate::coding::read::read_chunk;
use crate::frame_search::refusal_for;
use crate::server::Server;

pub(crate) async fn list_batches(server: Arc<Server>, request: ListBatches) -> Result<BatchList, Refusal> {
    let ListBatches { disk, handle, version, length, .. } = request;
    let driver = server.disks.driver(disk)?;
    let lists = &driver.batch_lists;
    if let Some(answer) = lists.answer(Origin::Appending, &request) {
        return Ok(answer);
    }
    let scanning = lists.scanning.get(handle);
    let _turn = scanning.lock().await;
    loop {
        if let Some(answer) = lists.answer(Origin::Scanning, &request) {
            return Ok(answer);
        }
        runtime::cover("a replica is scanned for Kafka's batches");
        let position = lists.scan_position(handle, length);
        let wanted = SEARCH_READ_BYTES.min(length - position);
        let bytes = read_chunk(&server, &driver.store, (handle, version), position, wanted).await?;
        lists.handle_scanned(handle, position, &bytes).map_err(refusal_for)?;
    }
}
