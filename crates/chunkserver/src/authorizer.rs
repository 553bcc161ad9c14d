//! Checking clients' file tokens, by the rules that came with the last heartbeat reply.

use parking_lot::RwLock;
use protocol::messages::data::Append;
use protocol::{Access, Authorization, FileTokenRules, Refusal, RenewalTicket, TokenId, WriterId};
use rpc::Authorizer;
use runtime::Instant;

#[derive(Default)]
pub(crate) struct FileTokenAuthorizer {
    /// The rules, and when the heartbeat that fetched them was sent.
    rules: RwLock<Option<(FileTokenRules, Instant)>>,
}

impl FileTokenAuthorizer {
    pub fn set_rules(&self, rules: Option<FileTokenRules>, asked: Instant) {
        *self.rules.write() = rules.map(|rules| (rules, asked));
    }

    pub fn check_ticket(&self, ticket: &RenewalTicket) -> Result<(), Refusal> {
        let rules = self.rules.read();
        let (rules, asked) = rules.as_ref().ok_or_else(no_rules)?;
        rules.check_ticket(ticket, asked.elapsed())
    }

    /// The id to store a request's records under, which no other token can write under (S8).
    pub fn stored_writer(&self, request: &Append, token: Option<TokenId>) -> Result<WriterId, Refusal> {
        let Some(token) = token else { return Ok(request.writer) };
        let key = self.rules.read().as_ref().ok_or_else(no_rules)?.0.writer_key;
        Ok(request.writer.bind(&key, token, request.lease.file))
    }
}

impl Authorizer for FileTokenAuthorizer {
    fn check(&self, authorization: &Authorization, access: Access) -> Result<(), Refusal> {
        match (authorization, access, &*self.rules.read()) {
            (Authorization::FileToken(file_token), Access::File(needed, file), Some((rules, asked))) => {
                rules.check(file_token, needed, file, asked.elapsed())
            }
            (Authorization::FileToken(_), Access::File(..), None) => Err(no_rules()),
            (Authorization::FileToken(_), ..) => {
                Err(Refusal::Forbidden("no file token allows that".to_owned()))
            }
            (Authorization::Token(_), ..) => {
                Err(Refusal::Unauthenticated("a chunkserver takes file tokens, not access tokens".to_owned()))
            }
        }
    }
}

fn no_rules() -> Refusal {
    Refusal::Unavailable("this server has yet to hear from the coordinator".to_owned())
}
