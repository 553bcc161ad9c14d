//! Calls, each tested over real sockets and over the simulated network, which must agree.

macro_rules! on_both_networks {
    ($(async fn $name:ident($node:ident) $body:block)*) => {$(
        #[test]
        fn $name() {
            let test = async |listen| {
                let $node = crate::node::Node::start(listen).await;
                runtime::timeout(std::time::Duration::from_secs(60), async { $body }).await.expect("it ends")
            };
            tokio::runtime::Runtime::new().unwrap().block_on(test("127.0.0.1:0"));
            for seed in 0..3 {
                sim_runtime::run(seed, async move |world| world.machine("node").run(test("node:0")).await);
            }
        }
    )*};
}

mod coalescing;
mod failures;
mod fairness;
mod flow;
mod handshake;
mod hung_up_callers;
mod keepalives;
mod levels;
mod limits;
mod node;
mod shares;
mod strangers;
