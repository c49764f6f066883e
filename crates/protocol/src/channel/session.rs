//! Which boot of the peer a channel end listens to (S1).
//!
//! A token is a keyed hash of the peer's boot nonce and the number of earlier sessions. A challenge
//! therefore stores nothing, and a replayed message can neither displace the session nor a
//! challenge that is in flight.

use crate::codec::{Digest, hash};
use crate::message::{IssuedToken, Token};
use crate::state::BootNonce;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Session {
    /// Random per channel and boot.
    secret: Digest,
    next_epoch: u64,
    current: Option<Current>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Current {
    peer_nonce: BootNonce,
    own_token: IssuedToken,
    peer_token: IssuedToken,
    /// The epoch of the first `peer_token`. A later one may be an offer that this end never took up.
    first_peer_epoch: u64,
}

/// What an echo in a handshake proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Echo {
    /// Nothing: the message may be from any time.
    Stale,
    /// The message belongs to the current session.
    Current,
    /// The message answered a challenge, and its boot of the peer is now the current session.
    Replaced,
}

impl Session {
    pub fn new(secret: Digest) -> Self {
        Self { secret, next_epoch: 0, current: None }
    }

    /// The token that the peer's boot `peer_nonce` must echo.
    pub fn get_token(&self, peer_nonce: BootNonce) -> IssuedToken {
        match &self.current {
            Some(current) if current.peer_nonce == peer_nonce => current.own_token,
            _ => {
                let token = hash("token", &(self.secret, peer_nonce, self.next_epoch)).truncate();
                IssuedToken { epoch: self.next_epoch, token: Token(token) }
            }
        }
    }

    /// This end's token and the echo for the current session.
    pub fn get_tokens(&self) -> Option<(IssuedToken, Token)> {
        self.current.as_ref().map(|current| (current.own_token, current.peer_token.token))
    }

    /// The boot nonce and the echo of the peer's messages in the current session.
    pub fn get_expected_echo(&self) -> Option<(BootNonce, Token)> {
        self.current.as_ref().map(|current| (current.peer_nonce, current.own_token.token))
    }

    /// The boot of the peer that this end serves, and that session's number, which rises with each boot.
    pub fn get_served_boot(&self) -> Option<(BootNonce, u64)> {
        self.current.as_ref().map(|current| (current.peer_nonce, current.own_token.epoch))
    }

    /// Whether session `peer_epoch` of the peer's boot `peer_nonce` began after it first served this boot.
    pub fn precedes_epoch(&self, peer_nonce: BootNonce, peer_epoch: u64) -> bool {
        (self.current.as_ref())
            .is_some_and(|it| it.peer_nonce == peer_nonce && it.first_peer_epoch < peer_epoch)
    }

    pub fn is_current(&self, peer_nonce: BootNonce, echo: Token) -> bool {
        self.get_expected_echo() == Some((peer_nonce, echo))
    }

    pub fn handle_echo(
        &mut self,
        peer_nonce: BootNonce,
        peer_token: Option<IssuedToken>,
        echo: Option<Token>,
    ) -> Echo {
        let own_token = self.get_token(peer_nonce);
        let Some(peer_token) = peer_token.filter(|_| echo == Some(own_token.token)) else {
            return Echo::Stale;
        };
        match &mut self.current {
            Some(current) if current.peer_nonce == peer_nonce => {
                if peer_token.epoch > current.peer_token.epoch {
                    current.peer_token = peer_token;
                }
                Echo::Current
            }
            _ => {
                self.current = Some(Current {
                    peer_nonce,
                    own_token,
                    peer_token,
                    first_peer_epoch: peer_token.epoch,
                });
                self.next_epoch += 1;
                Echo::Replaced
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offered_token_does_not_hide_the_session_of_another_boot() {
        let (mut session, peer_nonce) =
            (Session::new(Digest([1; 32])), BootNonce(Default::default()));
        for epoch in [0, 2] {
            let echo = session.get_token(peer_nonce).token;
            session.handle_echo(peer_nonce, Some(IssuedToken { epoch, token: echo }), Some(echo));
        }
        assert_eq!([0, 1].map(|epoch| session.precedes_epoch(peer_nonce, epoch)), [false, true]);
    }
}
