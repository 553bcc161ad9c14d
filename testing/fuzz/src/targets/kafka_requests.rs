//! Sequences of Kafka's requests, well formed or not, to a gateway's port in the simulated world.
//!
//! The gateway must survive them all, and go on answering. A file outside its root keeps its record.

use std::time::Duration;

use runtime::net::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::cluster::{self, Cluster, simulate};

const BYSTANDER: &str = "/bystander";
const REQUESTS_MAX: usize = 8;
/// A request may wait for longer, or get no response at all. The next then goes on a new connection.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(4);
const API_VERSIONS: u8 = 18;

/// The input has a byte each for a request's call, its version and its length, and then its body.
pub fn run(input: &[u8]) {
    simulate(input, async |world, mut input| {
        let cluster = Cluster::start(&world, |_| {}).await;
        for path in ["/queues/t", BYSTANDER] {
            cluster.client.appender(path).await.unwrap().append("x").await.unwrap().await.unwrap();
        }
        let gateway = world.machine("gateway");
        let options = kafka::StartOptions {
            listen: cluster::addr(&gateway),
            advertise: None,
            coordinators: vec![cluster::addr(&cluster.coordinator)],
            certificate: None,
            config: kafka::Config::default(),
        };
        gateway.spawn(async move {
            let _port = kafka::Port::start(options).await.unwrap();
            std::future::pending::<()>().await;
        });
        runtime::sleep(Duration::from_millis(50)).await;

        let connect = async || runtime::net::connect(&cluster::addr(&gateway)).await.unwrap();
        let mut stream = connect().await;
        for _ in 0..REQUESTS_MAX {
            let Some(&[key, version, length]) = input.split_off(..3) else { break };
            let body = input.split_off(..input.len().min(length.into())).unwrap();
            if !is_answered(&mut stream, key, version, body).await {
                stream = connect().await;
            }
        }
        assert!(is_answered(&mut connect().await, API_VERSIONS, 0, &[]).await);
        assert_eq!(cluster.client.numbers(BYSTANDER).await.unwrap().end.0, 1);
    });
}

async fn is_answered(stream: &mut Stream, key: u8, version: u8, body: &[u8]) -> bool {
    // The correlation id is 0, and the client's id is empty.
    let request = [&[0, key, 0, version, 0, 0, 0, 0, 0, 0], body].concat();
    let exchange = async {
        stream.writer.write_u32(request.len() as u32).await?;
        stream.writer.write_all(&request).await?;
        let mut response = vec![0; stream.reader.read_u32().await? as usize];
        stream.reader.read_exact(&mut response).await
    };
    matches!(runtime::timeout(RESPONSE_TIMEOUT, exchange).await, Ok(Ok(_)))
}
