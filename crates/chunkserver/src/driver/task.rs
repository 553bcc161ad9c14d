//! The task that carries out what one disk's shard decides.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::Fuse;
use protocol::LeaseId;
use replication::{Action, Instant};
use rustc_hash::FxHashMap;
use store::Appended;

use super::{AppendCall, Driver, Inputs, now};
use crate::bundles::Bundles;
use crate::links::Links;
use crate::server::Server;
use crate::tail::Followers;

impl Driver {
    pub async fn run(self: Arc<Self>, server: Arc<Server>) {
        let mut links = FxHashMap::default();
        let mut bundles = Bundles::default();
        let (mut followers, mut inputs) = (Followers::default(), Inputs::default());
        let (mut actions, mut acks) = (Vec::new(), Vec::new());
        let (mut timer, mut armed_for) = (Fuse::terminated(), None);
        loop {
            let mut appended = Vec::new();
            tokio::select! {
                biased;
                () = &mut timer => armed_for = None,
                returned = self.store.appended() => appended = returned,
                () = self.has_work.notified() => {}
            }
            std::mem::swap(&mut inputs, &mut self.inputs.lock());
            server.crowd.lock().count(inputs.writers());
            let turn = server.turn_interval();
            let is_eager = server.crowd.lock().is_eager();
            let next_turn = turn.map(|interval| runtime::now() + interval);
            let timeout = {
                let (shard, now) = (&mut *self.shard.lock(), now());
                for Appended { handle, end, result } in &appended {
                    shard.handle_synced(
                        *handle,
                        *end,
                        result.clone().map_err(|error| error.to_string()),
                        now,
                    );
                }
                shard.set_eager(is_eager);
                inputs.apply(shard, &server, now);
                shard.handle_timeout(now);
                followers.step(&mut inputs.followers, turn, shard, now);
                while let Some(action) = shard.poll_action(now) {
                    match action {
                        Action::WakeReads(lease) => followers.wake(lease, shard, now),
                        action => actions.push(action),
                    }
                }
                acks.extend(std::iter::from_fn(|| shard.poll_ack()));
                self.queue_writes(shard);
                shard.poll_timeout().into_iter().chain(followers.poll_timeout()).min()
            };
            self.store.submit();
            count_answers(&actions, &server);
            rpc::corked(|| {
                acks.drain(..).for_each(|(call, answer)| call.answer(answer));
                actions.drain(..).for_each(|action| self.perform(action, &server, &mut links, &mut bundles));
                bundles.send_all(&self);
                followers.reply(&self.store, &server.sharing_permits);
            });
            if followers.has_delayed() {
                self.has_work.notify_one();
            }
            server.leases.notify_synced(appended.iter().map(|it| it.handle.lease));
            if let Some(Instant(since_boot)) = timeout.filter(|_| timeout != armed_for) {
                timer = runtime::sleep_until(runtime::Instant { since_boot }).fuse();
                armed_for = timeout;
            }
            if let Some(next_turn) = next_turn {
                runtime::cover("a server works in turns");
                runtime::rest_until(next_turn).await;
                // The sockets are polled during this, so the next yield puts the shard's step behind their readers.
                runtime::yield_now().await;
            }
            // The connections that were just given something to write may be waiting for this very thread.
            runtime::yield_now().await;
        }
    }

    fn perform(
        self: &Arc<Self>,
        action: Action<AppendCall>,
        server: &Arc<Server>,
        links: &mut FxHashMap<LeaseId, Links>,
        bundles: &mut Bundles,
    ) {
        fn of(links: &mut FxHashMap<LeaseId, Links>, lease: LeaseId) -> &mut Links {
            links.get_mut(&lease).expect("a lease's actions fall between its Connect and its Disconnect")
        }
        match action {
            Action::Connect(lease) => drop(links.insert(lease.id, Links::new(server, self, &lease))),
            Action::Disconnect(lease) => drop(links.remove(&lease)),
            Action::Answer(call, answer) => call.responder.reply(answer),
            Action::RefuseWaiting(lease) => server.append_credits.refuse_waiting(lease),
            Action::WakeReads(_) => unreachable!("the step has woken them"),
            Action::Replicate { request, frames, round, has_small_records, is_alone, may_wait } => {
                let links = of(links, request.lease);
                if is_alone {
                    links.choose_lane(has_small_records);
                }
                links.replicate(request, frames, round, is_alone, may_wait, bundles);
            }
            Action::Confirm(request) => of(links, request.lease).confirm(&request),
            Action::CheckConnections { lease, is_waiting } => of(links, lease).check_connections(is_waiting),
            Action::Probe(probe) => of(links, probe.lease).probe(probe),
            Action::Close(close) => of(links, close.lease).close(close),
            Action::Release(release) => of(links, release.progress.lease).release(release),
            Action::ReportFailure { lease, suspect, cause } => {
                of(links, lease).report_failure(suspect, cause)
            }
            Action::Heartbeat => {
                runtime::cover("a primary reports a surge at once");
                server.heartbeat.send_now();
            }
            Action::Cover(name) => runtime::cover(name),
        }
    }
}

fn count_answers(actions: &[Action<AppendCall>], server: &Server) {
    let mut locked = None;
    for action in actions {
        if let Action::Answer(call, Ok(_)) = action
            && call.records > 0
        {
            let (meter, now) = locked.get_or_insert_with(|| (server.meter.lock(), now()));
            meter.count(call.file, call.records, call.payload_bytes, *now - call.arrived);
        }
    }
}
