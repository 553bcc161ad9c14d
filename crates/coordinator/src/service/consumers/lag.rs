//! Telling operators and monitors how far behind consumers are.

use std::sync::Arc;

use protocol::Refusal;
use protocol::messages::consumers::{ConsumerPage, GetLagReport, LagReport, ListConsumers};

use crate::service::Leader;

impl Leader {
    pub async fn list_consumers(self: Arc<Self>, request: ListConsumers) -> Result<ConsumerPage, Refusal> {
        let now = self.clock.uptime();
        self.query(move |catalog| catalog.list_consumers(&request, now)).await?
    }

    pub async fn get_lag_report(self: Arc<Self>, _: GetLagReport) -> Result<LagReport, Refusal> {
        let now = self.clock.uptime();
        self.query(move |catalog| catalog.lag_report(now)).await
    }
}
