//! ListGroups, DescribeGroups and DeleteGroups. A group exists while it has members or offsets.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::delete_groups_response::DeletableGroupResult;
use kafka_protocol::messages::describe_groups_response::{DescribedGroup, DescribedGroupMember};
use kafka_protocol::messages::list_groups_response::ListedGroup;
use kafka_protocol::messages::{
    DeleteGroupsRequest, DeleteGroupsResponse, DescribeGroupsRequest, DescribeGroupsResponse, GroupId,
    ListGroupsRequest, ListGroupsResponse,
};
use kafka_protocol::protocol::StrBytes;
use protocol::TokenId;

use super::membership::Membership;
use super::offsets::{for_coordinator, list_offsets};
use super::table::GroupKey;
use super::{GroupRef, error_code};
use crate::Context;

/// Whose members a caller may see: its own token's, or everybody's if it may read every topic.
#[derive(Clone, Copy)]
enum View {
    Own(Option<TokenId>),
    All,
}

impl View {
    async fn of(context: &Context) -> Result<Self, ResponseError> {
        let scope = context.session.topics.read_scope().await.map_err(for_coordinator)?;
        let reads_all = scope.is_some_and(|scope| context.broker.config.root.is_within(&scope));
        Ok(if reads_all { Self::All } else { Self::Own(context.session.token) })
    }

    fn shows(self, (key, membership): &(&GroupKey, &Membership)) -> bool {
        let is_hidden = matches!(self, Self::Own(token) if token != key.token);
        !is_hidden && !membership.members().is_empty()
    }
}

/// A client asks every gateway, so each lists only the groups that it coordinates.
pub async fn list(context: Context, request: ListGroupsRequest) -> ListGroupsResponse {
    let (mut has_state, mut has_type) = (matcher(&request.states_filter), matcher(&request.types_filter));
    match coordinated_groups(&context).await {
        Ok(mut groups) => {
            groups.retain(|it| has_state(&it.group_state) && has_type(&it.group_type));
            ListGroupsResponse::default().with_groups(groups)
        }
        Err(error) => ListGroupsResponse::default().with_error_code(error.code()),
    }
}

/// A filter may be very long, so it is searched once for each of the few values that groups have.
fn matcher(filter: &[StrBytes]) -> impl FnMut(&StrBytes) -> bool {
    let mut verdicts = BTreeMap::new();
    move |value| {
        let search = || filter.is_empty() || filter.iter().any(|it| it.eq_ignore_ascii_case(value));
        *verdicts.entry(value.clone()).or_insert_with(search)
    }
}

async fn coordinated_groups(context: &Context) -> Result<Vec<ListedGroup>, ResponseError> {
    let view = View::of(context).await?;
    let offsets = list_offsets(context, None).await?;
    let names = Vec::from_iter(BTreeSet::from_iter(offsets.iter().map(|it| it.group.as_str())));
    let gateways =
        context.broker.find_groups(&names).await.or(Err(ResponseError::CoordinatorNotAvailable))?;
    let own = names.into_iter().zip(gateways).filter(|(_, gateway)| *gateway == context.broker.registry.own);
    let empty = Membership::default();
    let mut groups = BTreeMap::from_iter(own.map(|(name, _)| (name, &empty)));

    let table = context.broker.groups.lock();
    groups.extend(table.iter().filter(|it| view.shows(it)).map(|(key, it)| (key.name.as_str(), it)));
    let groups = groups.into_iter().map(|(name, membership)| {
        ListedGroup::default()
            .with_group_id(GroupId(name.to_owned().into()))
            .with_protocol_type(membership.protocol_type().to_owned().into())
            .with_group_state(membership.state().into())
            .with_group_type("classic".into())
    });
    Ok(groups.collect())
}

pub async fn describe(context: Context, mut request: DescribeGroupsRequest) -> DescribeGroupsResponse {
    // A large group that was named many times would otherwise fill the memory.
    request.groups.sort();
    request.groups.dedup();
    let view = View::of(&context).await;
    let mut response = DescribeGroupsResponse::default();
    for name in request.groups {
        let described = async { describe_group(&GroupRef::open(&context, &name).await?, view?).await }.await;
        let described =
            described.unwrap_or_else(|error| DescribedGroup::default().with_error_code(error.code()));
        response.groups.push(described.with_group_id(name));
    }
    response
}

async fn describe_group(group: &GroupRef<'_>, view: View) -> Result<DescribedGroup, ResponseError> {
    group.handle_described();
    if let Some(described) = with_members(group, view, write_group) {
        return Ok(described);
    }
    Ok(match list_offsets(group.context, Some(&group.key.name)).await?.is_empty() {
        true => DescribedGroup::default().with_group_state("Dead".into()),
        false => write_group(&Membership::default()),
    })
}

/// Looks at a group that has members. If several tokens have a group of that name, the caller's own comes first.
fn with_members<T>(group: &GroupRef, view: View, look: impl FnOnce(&Membership) -> T) -> Option<T> {
    let table = group.context.broker.groups.lock();
    let shown = table.named(&group.key.name).filter(|it| view.shows(it));
    shown.min_by_key(|(key, _)| **key != group.key).map(|(_, membership)| look(membership))
}

fn write_group(membership: &Membership) -> DescribedGroup {
    let protocol = membership.stable_protocol();
    let members = membership.members().iter().map(|(id, member)| {
        let profile = &member.profile;
        DescribedGroupMember::default()
            .with_member_id(id.clone().into())
            .with_group_instance_id(profile.instance.clone().map(Into::into))
            .with_client_id(profile.client_id.clone().into())
            .with_client_host(profile.host.clone().into())
            .with_member_metadata(protocol.and_then(|it| profile.metadata(it)).cloned().unwrap_or_default())
            .with_member_assignment(protocol.map(|_| member.assignment.clone()).unwrap_or_default())
    });
    DescribedGroup::default()
        .with_group_state(membership.state().into())
        .with_protocol_type(membership.protocol_type().to_owned().into())
        .with_protocol_data(protocol.unwrap_or_default().to_owned().into())
        .with_members(members.collect())
}

pub async fn delete(context: Context, request: DeleteGroupsRequest) -> DeleteGroupsResponse {
    let view = View::of(&context).await;
    let mut response = DeleteGroupsResponse::default();
    for name in request.groups_names {
        let outcome = async { delete_group(&GroupRef::open(&context, &name).await?, view?).await }.await;
        response
            .results
            .push(DeletableGroupResult::default().with_group_id(name).with_error_code(error_code(&outcome)));
    }
    response
}

async fn delete_group(group: &GroupRef<'_>, view: View) -> Result<(), ResponseError> {
    let check_empty = || with_members(group, view, |_| Err(ResponseError::NonEmptyGroup)).unwrap_or(Ok(()));
    check_empty()?;
    let offsets = list_offsets(group.context, Some(&group.key.name)).await?;
    if offsets.is_empty() {
        group.forget_topics().await?;
        // A group whose members have just left without committing is known only here.
        let has_run = group.update(0, |group| Ok(group.membership.has_run()))?;
        return has_run.then_some(()).ok_or(ResponseError::GroupIdNotFound);
    }
    let for_group = |error| {
        if error == ResponseError::GroupSubscribedToTopic { ResponseError::NonEmptyGroup } else { error }
    };
    for offset in &offsets {
        group.read_unused(offset).await.map_err(for_group)?;
    }
    for offset in offsets {
        check_empty()?;
        group.delete_stored(&offset).await.map_err(for_group)?;
    }
    group.forget_topics().await?;
    group.context.broker.groups.lock().remove(&group.key);
    Ok(())
}

#[test]
fn a_filter_ignores_case_and_an_empty_one_passes_all() {
    let filter = ["stable".into()];
    let states = ["Stable", "Empty", "Stable"].map(StrBytes::from);
    assert_eq!(states.each_ref().map(matcher(&filter)), [true, false, true]);
    assert_eq!(states.each_ref().map(matcher(&[])), [true; 3]);
}
