//! Which callers share a call.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tallyfs_rpc::Coalescer;

const MILLISECOND: Duration = Duration::from_millis(1);

/// Each caller asks at its time, and a call takes 10 ms. Gives, for each, when the call that answered it was sent.
fn times_sent(ask_times: &'static [u32], kept: Option<fn(&u128) -> Duration>) -> Vec<u128> {
    sim_runtime::run(0, move |world| async move {
        let story = async move {
            let (coalescer, began) = (Coalescer::default(), runtime::now());
            let ask = async |at: &u32| {
                runtime::sleep(*at * MILLISECOND).await;
                let call = async move {
                    let sent = began.elapsed().as_millis();
                    runtime::sleep(10 * MILLISECOND).await;
                    sent
                };
                match kept {
                    Some(keep) => coalescer.join((), keep, call).await,
                    None => coalescer.fresh((), call).await,
                }
            };
            join_all(ask_times.iter().map(ask)).await
        };
        world.machine("node").run(story).await
    })
}

#[test]
fn a_fresh_answer_is_from_a_call_that_was_sent_after_the_question_came() {
    assert_eq!(times_sent(&[0, 2, 8, 12, 50], None), [0, 10, 10, 20, 50]);
}

#[test]
fn callers_join_a_call_under_way_and_get_its_answer_while_that_is_kept() {
    assert_eq!(times_sent(&[0, 2, 8, 12, 50], Some(|_| Duration::ZERO)), [0, 0, 0, 12, 50]);
    assert_eq!(times_sent(&[0, 2, 8, 12, 50], Some(|_| 20 * MILLISECOND)), [0, 0, 0, 0, 50]);
}

#[test]
fn a_call_is_dropped_with_its_last_caller() {
    sim_runtime::run(0, move |world| async move {
        let story = async move {
            let (coalescer, held) = (Coalescer::<(), ()>::default(), Arc::new(()));
            let ask = async |millis: u32| {
                let held = held.clone();
                let call = async move {
                    let _held = held;
                    std::future::pending().await
                };
                let _ = runtime::timeout(millis * MILLISECOND, coalescer.fresh((), call)).await;
            };
            let count_at = async |millis: u32| {
                runtime::sleep(millis * MILLISECOND).await;
                Arc::strong_count(&held) - 1
            };
            let (_, _, between, after) = futures::join!(ask(1), ask(10), count_at(5), count_at(15));
            assert_eq!((between, after), (1, 0));
        };
        world.machine("node").run(story).await;
    });
}
