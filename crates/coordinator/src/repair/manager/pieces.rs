//! Planning the jobs that code a chunk, keep its nine pieces, and bring it back to replicas.

use protocol::coding::{DATA_PIECES, PIECES, PieceNumber, piece_bytes};

use super::job::{Flow, Plan, Skip};
use super::replicas::check_target_is_settled;
use super::{Context, PieceSources, RepairManager, Work};
use crate::catalog::{DiskNumber, Form, Pieces, Row};
use crate::repair::disk_status::Liveness;
use crate::repair::maintenance::{KEEPS_BOTH_FORMS, are_enough_in_service};
use crate::repair::piece_health::{PIECES_PER_RACK_MAX, PieceHealth};
use crate::repair::plan::{self, NO_TARGET};
use crate::repair::priority::{ChunkHealth, Priority};
use crate::repair::rebalance::find_piece_move;

const NO_PIECE_TARGET: &str = "a coded chunk needs nine servers that are up, in service and have room; add some, or go \
                               back to replicas with `tallyfs coding PATH --off`";

impl RepairManager {
    /// The next step for a chunk that is coded. If the way to the form that it should have is blocked, and the chunk can't
    /// wait, it is kept safe in the other form.
    pub(super) fn plan_coded(
        &self,
        context: &Context,
        health: &PieceHealth,
        row: &Row,
        wanted: Form,
        priority: Priority,
    ) -> Result<Plan, Skip> {
        let avoided =
            self.check_due(health.handle, health.need(wanted, row.holders), priority, context.now)?;
        let piece = || self.plan_piece(context, health, row, priority, avoided);
        let replica = || self.plan_going_back(context, health, row, priority, avoided);
        let has_replicas = row.holders.count() > 0;
        if wanted == Form::Replicas || (has_replicas && priority == Priority::LastCopy) {
            match replica() {
                Err(Skip::Stuck(_)) if priority <= Priority::Drain => piece(),
                planned => planned,
            }
        } else if priority == Priority::Convert {
            // Going all the way back would take room, which these very replicas may have used up.
            if health.priority().is_none() && health.count(|it| it == Liveness::Up) == PIECES {
                self.plan_dropping_replicas(context, health, row, avoided)
            } else if health.priority().is_some()
                || row.holders.iter().any(|it| context.catalog.is_draining(it))
            {
                replica()
            } else {
                Err(Skip::Dequeue)
            }
        } else if priority == Priority::RackSpread && !context.status_table.can_spread_pieces {
            replica()
        } else {
            match piece() {
                // Nothing has failed, so the chunk mustn't come to depend on one rack even for a while.
                Ok(plan) if priority == Priority::Drain && crowds_a_rack(health, &plan) => match replica() {
                    Err(Skip::Stuck(_)) => Ok(plan),
                    planned => planned,
                },
                // The room that its pieces lack may be what such replicas have taken.
                Err(Skip::Stuck(_)) if has_replicas && priority < Priority::Drain => {
                    self.plan_dropping_replicas(context, health, row, avoided).or_else(|_| replica())
                }
                Err(Skip::Stuck(_)) if priority == Priority::LastCopy || has_replicas => replica(),
                // An operator can't turn this file's coding off to let the repair or the drain end.
                Err(Skip::Stuck(_))
                    if priority <= Priority::Drain
                        && context.catalog.coding_goal(health.handle.lease.file).is_beyond_rules() =>
                {
                    replica()
                }
                planned => planned,
            }
        }
    }

    fn plan_piece(
        &self,
        context: &Context,
        health: &PieceHealth,
        row: &Row,
        priority: Priority,
        avoided: Option<DiskNumber>,
    ) -> Result<Plan, Skip> {
        let (number, target) = if priority == Priority::Rebalance {
            self.choose_rebalance_move(|is_free| {
                find_piece_move(context.catalog, health, row, self.rebalance_reach, is_free)
            })?
        } else {
            self.choose_piece_move(context, health, priority, avoided)
                .or_else(|| avoided.and_then(|_| self.choose_piece_move(context, health, priority, None)))
                .ok_or_else(|| Skip::Stuck(NO_PIECE_TARGET.to_owned()))?
        };
        check_target_is_settled(context, target, priority)?;

        // The target would wait out a timeout for each source that is down.
        let may_answer = |disk: &DiskNumber| context.status_table.status(*disk).may_be_readable();
        let sources = PieceSources {
            replicas: row.holders.iter().filter(may_answer).collect(),
            pieces: health.pieces.iter().filter(|(_, disk)| may_answer(disk)).collect(),
        };
        // A good piece is copied as it is, and any other is decoded from the six best.
        let mut read = sources.pieces.clone();
        if health.liveness(number).is_up() {
            read.retain(|(other, _)| *other == number);
        }
        read.sort_by_key(|(other, _)| health.liveness(*other));
        let bytes = piece_bytes(row.digest().length).into();
        let flows =
            read.iter().take(DATA_PIECES).map(|&(_, from)| Flow { from, to: target, bytes }).collect();
        Ok(Plan { row: *row, work: Work::Piece { number, target, sources }, flows })
    }

    fn choose_piece_move(
        &self,
        context: &Context,
        health: &PieceHealth,
        priority: Priority,
        avoided: Option<DiskNumber>,
    ) -> Option<(PieceNumber, DiskNumber)> {
        let Context { catalog, registry, status_table, .. } = *context;
        let is_mendable = |&(number, disk): &_| {
            health.is_damaged(number, disk)
                && status_table.status(disk).accepts_copies
                && Some(disk) != avoided
        };
        if let Some(in_place) = health.pieces.iter().find(is_mendable) {
            return Some(in_place);
        }
        let number = health.piece_to_replace();
        let staying: Vec<_> = health.others(number).map(|(_, disk)| disk).collect();
        let is_acceptable = |disk| {
            self.may_take_piece(context, disk, priority)
                && ![avoided, health.pieces.get(number)].contains(&Some(disk))
        };
        // A fourth piece in a rack is better than none, and is spread later, or gives way to replicas.
        let per_rack_max = if priority == Priority::RackSpread { PIECES_PER_RACK_MAX } else { PIECES };
        Some((number, registry.place_pieces(catalog, &staying, 1, per_rack_max, is_acceptable)?[0]))
    }

    fn plan_going_back(
        &self,
        context: &Context,
        pieces: &PieceHealth,
        row: &Row,
        priority: Priority,
        avoided: Option<DiskNumber>,
    ) -> Result<Plan, Skip> {
        let Context { catalog, registry, status_table, .. } = *context;
        let health = ChunkHealth { status_table, handle: pieces.handle, holders: row.holders };
        if health.holder_liveness()[2].is_up() {
            if !are_enough_in_service(catalog, row.holders.iter(), 1) {
                return Err(Skip::Stuck(KEEPS_BOTH_FORMS.to_owned()));
            }
            return Ok(Plan { row: *row, work: Work::Uncode(pieces.pieces), flows: Vec::new() });
        }
        let has_room = |disk| self.has_room(context, disk, priority);
        let is_busy = |disk| !self.has_capacity(context, disk, priority);
        let to = plan::choose_repair_move(catalog, registry, &health, priority, avoided, has_room, is_busy)
            .ok_or_else(|| Skip::Stuck(NO_TARGET.to_owned()))?;
        // The holder of any piece gives the whole chunk, which it gathers from the others.
        let mut gatherers = Vec::from_iter(pieces.pieces.disks().filter(|disk| !row.holders.contains(*disk)));
        gatherers.sort_by_cached_key(|_| runtime::random());
        let mut sources = [plan::sources(&health), gatherers].concat();
        sources.retain(|disk| status_table.status(*disk).liveness != Liveness::Destroyed);
        sources.sort_by_key(|disk| (!status_table.status(*disk).liveness.is_up(), *disk == to.target));

        let length = row.digest().length;
        let mut flows = vec![Flow { from: sources[0], to: to.target, bytes: length.into() }];
        if !row.holders.contains(sources[0]) {
            let gathered = sources.iter().take(DATA_PIECES).skip(1);
            flows.extend(gathered.map(|&from| Flow {
                from,
                to: sources[0],
                bytes: piece_bytes(length).into(),
            }));
        }
        Ok(Plan { row: *row, work: Work::Replica { to, sources }, flows })
    }

    /// Codes a coded chunk again (S24). Its good pieces stay where they are and are only read back, and any others are rebuilt.
    /// That frees more than it takes, so it may use the space that is kept for appends.
    fn plan_dropping_replicas(
        &self,
        context: &Context,
        health: &PieceHealth,
        row: &Row,
        avoided: Option<DiskNumber>,
    ) -> Result<Plan, Skip> {
        let Context { catalog, registry, status_table, .. } = *context;
        let good = |number| health.pieces.get(number).filter(|_| health.liveness(number) == Liveness::Up);
        let staying = Vec::from_iter(PieceNumber::all().filter_map(good));
        let place = |avoided| {
            let is_acceptable = |disk| {
                status_table.status(disk).accepts_copies
                    && Pieces::can_name(disk)
                    && Some(disk) != avoided
                    && health.pieces.disks().all(|other| other != disk)
            };
            registry.place_pieces(
                catalog,
                &staying,
                PIECES - staying.len(),
                PIECES_PER_RACK_MAX,
                is_acceptable,
            )
        };
        let mut new = place(avoided)
            .or_else(|| avoided.and_then(|_| place(None)))
            .ok_or_else(|| Skip::Stuck(NO_PIECE_TARGET.to_owned()))?;
        let targets =
            Vec::from_iter(PieceNumber::all().filter_map(|number| good(number).or_else(|| new.pop())));
        if !are_enough_in_service(catalog, targets.iter().copied(), DATA_PIECES) {
            return Err(Skip::Stuck(KEEPS_BOTH_FORMS.to_owned()));
        }
        let pieces = health.pieces.iter().filter(|(_, disk)| status_table.status(*disk).may_be_readable());
        Ok(plan_code(row, targets, PieceSources { replicas: Vec::new(), pieces: pieces.collect() }))
    }

    /// Codes a chunk that has three healthy replicas.
    pub(super) fn plan_conversion(
        &self,
        context: &Context,
        health: &ChunkHealth,
        row: &Row,
        priority: Priority,
    ) -> Result<Plan, Skip> {
        let Context { catalog, registry, status_table, now, .. } = *context;
        let avoided = self.check_due(health.handle, Some(Priority::Convert), priority, now)?;
        // Coding frees more than it takes, so it may use the space that is kept for appends.
        let place = |avoided| {
            let is_acceptable = |disk| {
                status_table.status(disk).accepts_copies && Pieces::can_name(disk) && Some(disk) != avoided
            };
            registry.place_pieces(catalog, &[], PIECES, PIECES_PER_RACK_MAX, is_acceptable)
        };
        let mut targets = place(avoided)
            .or_else(|| avoided.and_then(|_| place(None)))
            .ok_or_else(|| Skip::Stuck(NO_PIECE_TARGET.to_owned()))?;
        targets.sort_by_cached_key(|_| runtime::random());
        Ok(plan_code(row, targets, PieceSources { replicas: plan::sources(health), pieces: Vec::new() }))
    }

    /// Lists a chunk as coded, if no replica is within reach and audits have found enough pieces. That is so when a restored
    /// catalog is older than the coding (S19). The pieces stay where they are, and any that weren't found are rebuilt.
    pub(super) fn plan_taking_back(
        &self,
        context: &Context,
        health: &ChunkHealth,
        row: &Row,
        priority: Priority,
    ) -> Option<Result<Plan, Skip>> {
        let Context { catalog, registry, status_table, audits, now, .. } = *context;
        let mut found = self.found_pieces.get(&health.handle)?.clone();
        found.retain(|(_, disk)| status_table.status(*disk).liveness.is_up());
        let is_found = |number: &PieceNumber| found.iter().any(|(other, _)| other == number);
        if health.holder_liveness()[0] < Liveness::InGrace
            || PieceNumber::all().filter(is_found).count() < DATA_PIECES
        {
            return None;
        }
        let mut kept = PieceHealth { status_table, handle: health.handle, pieces: Pieces::default() };
        for &(number, disk) in &found {
            if kept.pieces.get(number).is_none() && kept.is_apart(number, disk) {
                kept.pieces.set(number, Some(disk));
            }
        }
        let plan = || {
            let avoided = self.check_due(health.handle, Some(Priority::LastCopy), priority, now)?;
            let staying = Vec::from_iter(kept.pieces.disks());
            if staying.len() < PIECES && audits.has_first_pass_pending() {
                return Err(Skip::Dequeue);
            }
            let place = |avoided| {
                let is_acceptable =
                    |disk| self.may_take_piece(context, disk, priority) && Some(disk) != avoided;
                registry.place_pieces(catalog, &staying, PIECES - staying.len(), PIECES, is_acceptable)
            };
            let Some(mut new) = place(avoided).or_else(|| place(None)) else {
                if staying.len() < DATA_PIECES {
                    return Err(Skip::Stuck(NO_PIECE_TARGET.to_owned()));
                }
                let bytes = piece_bytes(row.digest().length).into();
                let flows = staying.iter().map(|&disk| Flow { from: disk, to: disk, bytes }).collect();
                return Ok(Plan { row: *row, work: Work::TakeBack(kept.pieces), flows });
            };
            let targets =
                PieceNumber::all().filter_map(|number| kept.pieces.get(number).or_else(|| new.pop()));
            Ok(plan_code(row, targets.collect(), PieceSources { replicas: Vec::new(), pieces: found }))
        };
        Some(plan())
    }

    fn may_take_piece(&self, context: &Context, disk: DiskNumber, priority: Priority) -> bool {
        context.status_table.status(disk).accepts_copies
            && Pieces::can_name(disk)
            && self.has_room(context, disk, priority)
    }
}

/// Whether a plan would put too many pieces in one rack, where replicas could be in several.
fn crowds_a_rack(health: &PieceHealth, plan: &Plan) -> bool {
    let Work::Piece { number, target, .. } = plan.work else { return false };
    health.status_table.racks > 1
        && !health.status_table.can_spread_pieces
        && health.others_in_rack(number, target) >= PIECES_PER_RACK_MAX
}

/// A parity's target reads a whole replica, and a data piece's target a sixth of one. Then the first target reads all nine.
fn plan_code(row: &Row, targets: Vec<DiskNumber>, sources: PieceSources) -> Plan {
    let (whole, part) = (row.digest().length.into(), piece_bytes(row.digest().length).into());
    let mut flows = Vec::new();
    for (number, &to) in PieceNumber::all().zip(&targets) {
        let bytes = if number.is_parity() { whole } else { part };
        flows.extend(sources.replicas_for(number).next().map(|from| Flow { from, to, bytes }));
        flows.push(Flow { from: to, to: targets[0], bytes: part });
    }
    let targets = targets.try_into().expect("each piece has a target");
    Plan { row: *row, work: Work::Code { targets, sources }, flows }
}
