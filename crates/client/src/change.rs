//! Changing the cluster so that a request which is resent, or held up on its way, does no harm (S22).

use protocol::messages::admin::FailOver;
use protocol::messages::changes::{GetRevision, Once, Revision};
use protocol::messages::coding::SetCoding;
use protocol::messages::housekeeping::{
    DrainDisk, EmptyTrash, Forget, GiveUp, PreviewDrop, Rebalance, SetLimits, SetMode, SetRetention, Trim,
    TrimTo, Undelete,
};
use protocol::messages::kafka_configs::SetKafkaConfigs;
use protocol::messages::members::{
    Absence, AddMember, ForgetMember, GetAbsence, GetMembersRevision, OverMembers, RemoveMember,
};
use protocol::messages::namespace::{Creation, MakeDirectory, Remove, Rename};
use protocol::messages::places::SetTimeBack;
use protocol::messages::quotas::{SetByteQuota, SetQuota};
use protocol::messages::recovery::{AcceptLoss, ForgetUnknown, Resume};
use protocol::messages::tokens::{CreateToken, RenewToken, RetireSecrets, RevokeToken, RotateSigningKey};
use protocol::messages::topics::{AddPartitions, CreateTopic, ForgetGroup};
use protocol::messages::upgrade::Finalize;
use protocol::messages::width::SetWidth;
use protocol::{FilePath, LogIndex, Nonce, Request};

use crate::{Client, Error};

/// How often a creation is tried, if its path is vacated each time between the look and the request.
const CREATION_TRIES_MAX: usize = 16;

/// A message of the `protocol` crate that changes the cluster. [`Client::change`] takes one.
pub trait Change {
    /// The request that is sent, as often as it takes to get an answer.
    type Request: Request;

    /// Looks up what the request has to be bound to. This changes nothing.
    fn prepare(&self, client: &Client) -> impl Future<Output = Result<Self::Request, Error>> + Send;
}

/// The changes that are requests as they stand: each has a nonce of its own, or is safe to repeat.
macro_rules! sent_as_they_are {
    ($($request:ty),*) => {$(
        impl Change for $request {
            type Request = Self;

            async fn prepare(&self, _: &Client) -> Result<Self, Error> {
                Ok(self.clone())
            }
        }
    )*};
}

/// The changes that are bound to the present revision, each with the path whose setting it changes.
macro_rules! sent_once {
    ($($change:ty: |$it:pat_param| $path:expr;)*) => {$(
        impl Change for $change {
            type Request = Once<Self>;

            async fn prepare(&self, client: &Client) -> Result<Once<Self>, Error> {
                let $it = self;
                let seen = client.revision($path).await?;
                Ok(Once { nonce: Nonce(runtime::random()), seen, change: self.clone() })
            }
        }
    )*};
}

/// The changes to the coordinators' membership, which the catalog doesn't hold.
macro_rules! sent_over_members {
    ($($change:ty),*) => {$(
        impl Change for $change {
            type Request = OverMembers<Self>;

            async fn prepare(&self, client: &Client) -> Result<Self::Request, Error> {
                Ok(OverMembers { seen: client.call(&GetMembersRevision).await?, change: self.clone() })
            }
        }
    )*};
}

sent_as_they_are!(MakeDirectory, Rename, Remove, Undelete, EmptyTrash, TrimTo, GiveUp, FailOver);
sent_as_they_are!(CreateToken, RevokeToken, AcceptLoss, Finalize, SetTimeBack);
sent_as_they_are!(CreateTopic, AddPartitions, ForgetGroup);
sent_as_they_are!(RenewToken, RetireSecrets, SetKafkaConfigs);
sent_over_members!(AddMember, RemoveMember);

sent_once! {
    SetRetention: |it| Some(&it.path);
    SetWidth: |it| Some(&it.path);
    SetCoding: |it| Some(&it.path);
    SetQuota: |_| None;
    SetByteQuota: |it| it.path.as_ref();
    SetLimits: |_| None;
    SetMode: |_| None;
    DrainDisk: |_| None;
    Forget: |_| None;
    ForgetUnknown: |_| None;
    Resume: |_| None;
    Rebalance: |_| None;
    RotateSigningKey: |_| None;
}

impl Change for ForgetMember {
    type Request = OverMembers<Self, Absence>;

    async fn prepare(&self, client: &Client) -> Result<Self::Request, Error> {
        Ok(OverMembers {
            seen: client.call(&GetAbsence { addr: self.addr.clone() }).await?,
            change: self.clone(),
        })
    }
}

impl Change for Trim {
    type Request = TrimTo;

    async fn prepare(&self, client: &Client) -> Result<TrimTo, Error> {
        let preview = client.call(&PreviewDrop::Trim(self.clone())).await?;
        Ok(self.as_previewed(&preview, Nonce(runtime::random())))
    }
}

impl Client {
    /// Like [`call`](Self::call), for a message that changes the cluster.
    ///
    /// # Errors
    ///
    /// [`Error::Unknown`] if it fails but may have taken effect, and [`Error::Invalid`] if somebody else changes the
    /// same setting during the call.
    pub async fn change<C: Change>(&self, change: &C) -> Result<<C::Request as Request>::Reply, Error> {
        self.send_change(&change.prepare(self).await?).await
    }

    /// The present revision, for a [change](Self::change_over) to a setting of `path`, or with `None` of the cluster.
    /// Get it before reading whatever the change is decided on.
    pub async fn revision(&self, path: Option<&FilePath>) -> Result<Revision, Error> {
        self.call(&GetRevision { path: path.cloned() }).await
    }

    /// Looks at `path`, unless the caller has just `looked`, and has `send` create it. If it is removed in between, this
    /// caller still wants it made, and so looks again. A copy of the request that arrives late has nobody to do that for it.
    #[doc(hidden)]
    pub async fn create<T, F: Future<Output = Result<T, Error>>>(
        &self,
        path: &FilePath,
        mut looked: Option<LogIndex>,
        send: impl Fn(Creation) -> F,
    ) -> Result<T, Error> {
        for _ in 0..CREATION_TRIES_MAX {
            let seen = match looked.take() {
                Some(seen) => seen,
                None => self.revision(Some(path)).await?.position.index,
            };
            match send(Creation { nonce: Nonce(runtime::random()), seen }).await {
                Err(Error::Replaced(_)) => {}
                outcome => return outcome,
            }
        }
        Err(Error::Replaced(path.clone()))
    }

    /// Like [`change`](Self::change), but it is refused if the setting has been set since the revision `seen`.
    pub async fn change_over<C>(&self, seen: Revision, change: C) -> Result<(), Error>
    where
        Once<C>: Request<Reply = ()>,
    {
        self.send_change(&Once { nonce: Nonce(runtime::random()), seen, change }).await
    }
}
