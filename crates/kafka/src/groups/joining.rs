//! JoinGroup, SyncGroup, Heartbeat and LeaveGroup, as events of a group's membership.
//!
//! Whatever a group keeps is copied out of its request, since a slice would keep the whole request in memory.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::join_group_response::JoinGroupResponseMember;
use kafka_protocol::messages::leave_group_response::MemberResponse;
use kafka_protocol::messages::{
    HeartbeatRequest, HeartbeatResponse, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest,
    LeaveGroupResponse, SyncGroupRequest, SyncGroupResponse,
};
use tokio::sync::oneshot;

use super::membership::{Answer, Identity, Join, Joined, Membership, Profile};
use super::table::Group;
use super::{GroupRef, error_code};
use crate::Context;

/// A member's id begins with this much of its client's id. Some clients commit the whole id as an offset's metadata.
const CLIENT_ID_BYTES_MAX: usize = 128;
/// The most that one member may say of itself, with its subscription for each assignor.
const PROFILE_BYTES_MAX: usize = 1 << 20;

pub async fn join(context: Context, request: JoinGroupRequest) -> JoinGroupResponse {
    let mut join = read_join(&context, &request);
    let answer = match join.profile.bytes() {
        bytes if bytes > PROFILE_BYTES_MAX => Answer::Refused(ResponseError::InvalidRequest),
        bytes => {
            let join = |group: &mut Group| {
                join.new_id.extend(group.history_mark().map(|mark| format!("-{mark}")));
                group.ask(|membership, ticket| membership.handle_join(runtime::now(), join, ticket))
            };
            ask(&context, &request.group_id, &request.member_id, bytes, join).await
        }
    };
    let refusal = |error: ResponseError| JoinGroupResponse::default().with_error_code(error.code());
    match answer {
        Answer::Joined(joined) => {
            write_joined(joined, context.version).with_protocol_type(Some(request.protocol_type))
        }
        Answer::IdRequired(id) => refusal(ResponseError::MemberIdRequired).with_member_id(id.into()),
        Answer::Refused(error) => refusal(error).with_member_id(request.member_id),
        Answer::Assigned { .. } => unreachable!("only SyncGroup is given an assignment"),
    }
}

fn read_join(context: &Context, request: &JoinGroupRequest) -> Join {
    let duration = |milliseconds: i32| u64::try_from(milliseconds).ok().map(Duration::from_millis);
    let session_timeout = duration(request.session_timeout_ms).unwrap_or_default();
    let protocols =
        request.protocols.iter().map(|it| (it.name.to_string(), Bytes::copy_from_slice(&it.metadata)));
    let prefix = &context.client_id[..context.client_id.floor_char_boundary(CLIENT_ID_BYTES_MAX)];
    Join {
        member: request.member_id.to_string(),
        new_id: format!("{prefix}-{:016x}{:016x}", runtime::random(), runtime::random()),
        takes_id_first: context.version >= 4,
        profile: Profile {
            instance: request.group_instance_id.as_deref().map(str::to_owned),
            client_id: context.client_id.to_string(),
            host: format!("/{}", context.peer),
            session_timeout,
            rebalance_timeout: duration(request.rebalance_timeout_ms).unwrap_or(session_timeout),
            protocol_type: request.protocol_type.to_string(),
            protocols: protocols.collect(),
        },
    }
}

fn write_joined(mut joined: Joined, version: i16) -> JoinGroupResponse {
    // An older client can't be told to skip the assignment, so it is told that somebody else leads.
    if joined.skips_assignment && version < 9 {
        joined.skips_assignment = false;
        joined.subscriptions.clear();
        joined.leader.push_str("-predecessor");
    }
    let members = joined.subscriptions.into_iter().map(|it| {
        let member = JoinGroupResponseMember::default().with_member_id(it.member.into());
        member.with_group_instance_id(it.instance.map(Into::into)).with_metadata(it.metadata)
    });
    JoinGroupResponse::default()
        .with_generation_id(joined.generation)
        .with_protocol_name(Some(joined.protocol.into()))
        .with_leader(joined.leader.into())
        .with_skip_assignment(joined.skips_assignment)
        .with_member_id(joined.member.into())
        .with_members(members.collect())
}

pub async fn sync(context: Context, request: SyncGroupRequest) -> SyncGroupResponse {
    let from = Identity {
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id,
    };
    let assignments = request.assignments.iter();
    let bytes = assignments.clone().map(|it| it.assignment.len()).sum();
    let assignments =
        assignments.map(|it| (it.member_id.to_string(), Bytes::copy_from_slice(&it.assignment))).collect();
    let sync =
        |group: &mut Group| group.ask(|it, ticket| it.handle_sync(runtime::now(), from, assignments, ticket));
    match ask(&context, &request.group_id, from.member, bytes, sync).await {
        Answer::Assigned { protocol_type, protocol, assignment } => SyncGroupResponse::default()
            .with_protocol_type(Some(protocol_type.into()))
            .with_protocol_name(Some(protocol.into()))
            .with_assignment(assignment),
        Answer::Refused(error) => SyncGroupResponse::default().with_error_code(error.code()),
        Answer::Joined(_) | Answer::IdRequired(_) => unreachable!("those answer only JoinGroup"),
    }
}

/// Makes a request of a group, and waits for the answer. No member gets an assignment, or a stable group's id, that the
/// next gateway wouldn't know (K6).
async fn ask(
    context: &Context,
    name: &str,
    member: &str,
    growth: usize,
    request: impl FnOnce(&mut Group) -> Result<oneshot::Receiver<Answer>, ResponseError>,
) -> Answer {
    let asking = async {
        let group = GroupRef::open_as(context, name, member).await?;
        let answer = group.update(growth, request)?.await.or(Err(ResponseError::NotCoordinator))?;
        if matches!(answer, Answer::Assigned { .. } | Answer::Joined(_)) {
            group.until_saved().await?;
        }
        Ok(answer)
    };
    asking.await.unwrap_or_else(Answer::Refused)
}

pub async fn heartbeat(context: Context, request: HeartbeatRequest) -> HeartbeatResponse {
    // With no leader no gateway has the group, and a client that is always refused gives up its partitions and its places in them.
    // This gateway may only be cut off, though, so every other heartbeat still sends the client to look for another.
    if context.broker.registry.is_out_of_touch() && !context.has_excused_heartbeat.fetch_not(Relaxed) {
        return HeartbeatResponse::default();
    }
    let from = Identity {
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id,
    };
    let outcome = GroupRef::open_as(&context, &request.group_id, from.member).await.and_then(|group| {
        group.update_existing(|group| group.membership.handle_heartbeat(runtime::now(), from))?;
        group.watch();
        Ok(())
    });
    HeartbeatResponse::default().with_error_code(error_code(&outcome))
}

pub async fn leave(context: Context, request: LeaveGroupRequest) -> LeaveGroupResponse {
    let response = LeaveGroupResponse::default();
    let group = match GroupRef::open(&context, &request.group_id).await {
        Ok(group) => group,
        Err(error) => return response.with_error_code(error.code()),
    };
    let leave = |member: &str, instance: Option<&str>| {
        let leave = |group: &mut Membership| group.handle_leave(runtime::now(), member, instance);
        error_code(&group.update_existing(|group| group.change(leave)))
    };
    if context.version < 3 {
        let response = response.with_error_code(leave(&request.member_id, None));
        _ = group.until_saved().await;
        return response;
    }
    let members = request.members.into_iter().map(|it| {
        MemberResponse::default()
            .with_error_code(leave(&it.member_id, it.group_instance_id.as_deref()))
            .with_member_id(it.member_id)
            .with_group_instance_id(it.group_instance_id)
    });
    let response = response.with_members(members.collect());
    // If this fails, the next gateway waits for the members' sessions to expire.
    _ = group.until_saved().await;
    response
}
