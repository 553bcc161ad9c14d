//! Extreme numbers in any field of the requests that a token may make about a file of its own.
//!
//! A sound request is encoded, and one of its varints replaced. So a field that is added later is covered too.

use std::time::Duration;

use client::Error;
use protocol::frame::{Header, Kind};
use protocol::messages::changes::Once;
use protocol::messages::data::{Append, Check, Read, ReportDamage, Tail};
use protocol::messages::housekeeping::{Keep, PreviewDrop, Retention, SetRetention, Trim, TrimTo};
use protocol::messages::layout::{AwaitLease, CannotReach, ListLeases, Locate, TailViaLeader, Watch};
use protocol::messages::namespace::{Creation, MakeDirectory, Open};
use protocol::messages::width::{SetWidth, WidthLimits};
use protocol::wire::decode_message;
use protocol::{ChunkIndex, FilePath, Nonce, Offset, Request, Sequence, WriterId};
use sim_runtime::Random;

use super::attacks::first_chunk;
use super::socket::Socket;
use super::{Attacker, HOME};

impl Attacker {
    pub(super) async fn send_extreme_numbers(&self) -> Result<(), Error> {
        let (random, name) = (self.cluster.random(), format!("{HOME}/extremes"));
        let (file, path) = (self.create(&name).await?, name.parse::<FilePath>()?);
        let appender = self.home.client.appender(&name).await?;
        let _ = appender.append("sound").await?.await;
        let (lease, writer) = (self.home.lease(file).await?, WriterId(extreme(random)));
        let (id, handle, disk) = (lease.id, first_chunk(&lease), lease.primary().disk);
        let retention = Retention::new(Some(Duration::from_secs(1)), Some(1));
        let (from, keep) = (Offset(0), Keep::Within(retention));
        let limits = Some(WidthLimits { min: 2, max: 3 });
        let read = Read { disk, handle, version: id.version, position: 0, length: 1 };
        let mut leader = self.to_coordinator(&self.cluster.leader().addr).await?.discarding_replies();
        let mut primary =
            self.to_chunkserver(&self.home, &lease.primary().addr, file).await?.discarding_replies();
        let seen = self.home.client.revision(Some(&path)).await?;
        let mut sequence = Sequence(1);
        runtime::cover("a hostile client sends extreme numbers");
        for _ in 0..100 {
            let (path, nonce, past) = (path.clone(), Nonce(random.number()), id.version);
            match random.below(20) {
                0 => {
                    send_mutated(
                        random,
                        &mut leader,
                        Open { path, create: Some(Creation::regardless(nonce)) },
                    )
                    .await
                }
                1 => {
                    send_mutated(
                        random,
                        &mut leader,
                        MakeDirectory { creation: Creation::regardless(nonce), path: HOME.parse()? },
                    )
                    .await
                }
                2 => send_mutated(random, &mut leader, AwaitLease { file, past }).await,
                3 => send_mutated(random, &mut leader, Locate { file, from: ChunkIndex(0), limit: 1 }).await,
                4 => send_mutated(random, &mut leader, Watch { file, past }).await,
                5 => send_mutated(random, &mut leader, CannotReach { lease: id, commit: None }).await,
                6 => {
                    send_mutated(
                        random,
                        &mut leader,
                        TrimTo {
                            nonce,
                            path,
                            file,
                            start: from,
                            is_forced: false.into(),
                            kept_from: Default::default(),
                        },
                    )
                    .await
                }
                7 => {
                    let trim = Trim { path, file, keep: Keep::From(from) };
                    send_mutated(random, &mut leader, PreviewDrop::Trim(trim)).await
                }
                8 => {
                    let change = SetRetention { path, node: file, retention: Some(retention) };
                    send_mutated(random, &mut leader, Once { nonce, seen, change }).await
                }
                9 => send_mutated(random, &mut leader, PreviewDrop::Trim(Trim { path, file, keep })).await,
                10 => send_mutated(random, &mut leader, TailViaLeader { lease: id, from, wait: true }).await,
                11 => send_mutated(random, &mut primary, read.clone()).await,
                12 => {
                    send_mutated(random, &mut primary, Tail { lease: id, from, max_bytes: 1, wait: true })
                        .await
                }
                13 => send_mutated(random, &mut primary, ReportDamage { disk, handle }).await,
                14 => send_mutated(random, &mut primary, Check { disk, handle }).await,
                15 => send_mutated(random, &mut leader, ListLeases { file }).await,
                16 => {
                    send_mutated(random, &mut leader, Once { nonce, seen, change: SetWidth { path, limits } })
                        .await
                }
                _ => {
                    let next = Sequence(sequence.0.wrapping_add(1));
                    sequence = *random.pick(&[next, Sequence(extreme(random))]);
                    let kind =
                        *random.pick(&[Kind::Record, Kind::Resent { look_back_to: Offset(extreme(random)) }]);
                    let header = Header { kind, ..Header::record(writer, sequence, b"x") };
                    let append =
                        Append { lease: id, writer, oldest_outstanding: sequence, fence: None.into() };
                    primary.send(&mutated(random, append), &[&header.encode()[..], b"x"].concat()).await
                }
            }?;
            self.cluster.sleep_between_ms(1, 20).await;
        }
        Ok(())
    }
}

async fn send_mutated(random: &Random, socket: &mut Socket, request: impl Request) -> Result<(), Error> {
    socket.send(&mutated(random, request), &[]).await
}

/// The request with a few of its numbers replaced. It still names the same file or path, so it is still allowed.
fn mutated<R: Request>(random: &Random, mut request: R) -> R {
    for _ in 0..random.spread(1..=40) {
        let bytes = postcard::to_stdvec(&request).expect("every request can be encoded");
        let number = postcard::to_stdvec(&extreme(random)).expect("a number can be encoded");
        let mut varints: Vec<_> = bytes.split_inclusive(|byte| byte & 0x80 == 0).collect();
        let victim = random.below(varints.len());
        varints[victim] = &number;
        match decode_message::<R>(&varints.concat()) {
            Ok(other) if other.access() == request.access() => request = other,
            _ => {}
        }
    }
    request
}

/// A number at or beside the edge of some type of integer.
fn extreme(random: &Random) -> u64 {
    let edge = *random.pick(&[0, 1 << 16, 1 << 31, 1 << 32, 1 << 63, 0u64]);
    edge.wrapping_add_signed(*random.pick(&[-2, -1, -1, 0, 1]))
}
