//! SASL PLAIN, whose password is one of our tokens. The user name is ignored.

use std::future::ready;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{
    SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest, SaslHandshakeResponse,
};
use protocol::Token;
use rpc::ConnectionPermit;

use crate::Context;
use crate::api::{Call, Encoded, Hangup, Reply};

const MECHANISM: &str = "PLAIN";

/// How far a connection has come in saying who it is.
pub struct Login {
    needs_token: bool,
    stage: Stage,
    permit: ConnectionPermit,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    New,
    /// The next request must be SaslAuthenticate.
    Greeted,
    /// After version 0 of the handshake, the credentials come with no header.
    GreetedBare,
    Admitted,
    Failed,
}

impl Login {
    pub fn new(needs_token: bool, permit: ConnectionPermit) -> Self {
        Self { needs_token, stage: Stage::New, permit }
    }

    /// Whether the client has yet to show a token that it needs.
    pub fn is_due(&self) -> bool {
        self.needs_token && self.stage != Stage::Admitted
    }

    pub fn has_failed(&self) -> bool {
        self.stage == Stage::Failed
    }

    pub fn expects_bare_credentials(&self) -> bool {
        self.stage == Stage::GreetedBare
    }

    /// Checks that the client may make ordinary requests.
    pub fn admit(&mut self, context: &Context) -> Result<(), Hangup> {
        match self.stage {
            Stage::Admitted => Ok(()),
            Stage::New if !self.needs_token => self.count_as_client(context),
            _ => Err(Hangup::because("it made a request before it had shown a token by SASL PLAIN")),
        }
    }

    fn count_as_client(&mut self, context: &Context) -> Result<(), Hangup> {
        self.permit.promote_to_client(context.account().principal).map_err(Hangup::because)?;
        self.stage = Stage::Admitted;
        Ok(())
    }

    pub fn handshake(&mut self, mut call: Call) -> Result<Reply, Hangup> {
        let request: SaslHandshakeRequest = call.decode()?;
        let mut response = SaslHandshakeResponse::default().with_mechanisms(vec![MECHANISM.into()]);
        if self.stage != Stage::New {
            response.error_code = self.fail(ResponseError::IllegalSaslState);
        } else if request.mechanism != *MECHANISM {
            response.error_code = self.fail(ResponseError::UnsupportedSaslMechanism);
        } else {
            self.stage = if call.context.version == 0 { Stage::GreetedBare } else { Stage::Greeted };
        }
        Ok(call.reply(ready(response)))
    }

    pub async fn authenticate(&mut self, mut call: Call, context: &mut Context) -> Result<Reply, Hangup> {
        let request: SaslAuthenticateRequest = call.decode()?;
        let mut response = SaslAuthenticateResponse::default().with_error_message(None);
        if self.stage != Stage::Greeted {
            response.error_code = self.fail(ResponseError::IllegalSaslState);
        } else if let Err(reason) = self.log_in(&request.auth_bytes, context).await? {
            response.error_code = self.fail(ResponseError::SaslAuthenticationFailed);
            context.broker.meter.count_failed_login();
            response.error_message = Some(reason.into());
        }
        Ok(call.reply(ready(response)))
    }

    pub async fn authenticate_bare(
        &mut self,
        message: &[u8],
        context: &mut Context,
    ) -> Result<Reply, Hangup> {
        self.log_in(message, context).await?.map_err(Hangup::because)?;
        Ok(Box::pin(ready(Ok(Some(Encoded::new(vec![vec![0; 4].into()], context))))))
    }

    /// The inner error says why the credentials are wrong. Clients take that as final, so if the cluster can't be asked, the
    /// connection is closed instead.
    async fn log_in(&mut self, message: &[u8], context: &mut Context) -> Result<Result<(), String>, Hangup> {
        let Some(token) = token_in(message) else {
            return Ok(Err(
                "the password must be a Tallyfs token; `tallyfs token create` makes one".to_owned()
            ));
        };
        context.session = match context.broker.sessions.for_token(&token).await {
            Err(client::Error::Unauthenticated(reason)) => return Ok(Err(reason)),
            session => session.map_err(Hangup::because)?,
        };
        self.count_as_client(context).map(Ok)
    }

    fn fail(&mut self, error: ResponseError) -> i16 {
        self.stage = Stage::Failed;
        error.code()
    }
}

/// PLAIN's message is an identity to act as, a user name and a password, with NUL between them (RFC 4616).
fn token_in(message: &[u8]) -> Option<Token> {
    str::from_utf8(message).ok()?.splitn(3, '\0').nth(2)?.trim().parse().ok()
}
