//! Who sent a request, and whether that token may call the operation.

use axum::extract::MatchedPath;
use axum::http::header;
use axum::http::request::Parts;
use meshpay_runtime::model::{ErrorBody, ErrorCode, get_variant_name};
use meshpay_runtime::{ScopedToken, TokenFile, TokenScope};
use subtle::ConstantTimeEq;

use super::connections::Privilege;
use crate::signature::{SCHEME, Signature, Signer};

/// The operations of both scopes. An operation that no list has is the owner's alone.
const SHARED_OPERATIONS: &[&str] = &[
    "GET /v1/info",
    "GET /v1/funds",
    "GET /v1/invoices",
    "GET /v1/invoices/{id}",
    "GET /v1/takings",
    "POST /v1/receipts/verify",
];
const TILL_OPERATIONS: &[&str] =
    &["POST /v1/invoices", "POST /v1/invoices/{id}/cancel", "POST /v1/qr"];
/// It lacks `/v1/events`, whose stream would outlive a revocation.
const MONITOR_OPERATIONS: &[&str] = &[
    "GET /v1/payments",
    "GET /v1/payments/{id}",
    "GET /v1/reservations",
    "GET /v1/history",
    "GET /v1/payees",
    "GET /v1/channels",
    "GET /v1/town/membership",
    "GET /v1/town/status",
    "GET /metrics",
];

/// The sender of a request.
pub(super) struct Caller {
    /// `None` for the owner's token.
    token: Option<ScopedToken>,
    /// `None` for a bearer token.
    pub signature: Option<Signature>,
    /// The node's proof for `signature`.
    pub proof: Option<String>,
}

impl Caller {
    pub fn get_privilege(&self) -> Privilege {
        if self.token.is_some() { Privilege::Scoped } else { Privilege::Owner }
    }

    /// Refuses an operation that the lists of the token's scope lack.
    pub fn authorize_request(&self, head: &Parts) -> Result<(), ErrorBody> {
        let Some(ScopedToken { name, scope, .. }) = &self.token else { return Ok(()) };
        let path = head.extensions.get::<MatchedPath>().map_or("", MatchedPath::as_str);
        let operation = format!("{} {path}", head.method);
        let own_operations = match scope {
            TokenScope::Till => TILL_OPERATIONS,
            TokenScope::Monitor => MONITOR_OPERATIONS,
        };
        if SHARED_OPERATIONS.iter().chain(own_operations).any(|it| *it == operation) {
            return Ok(());
        }
        let scope = get_variant_name(scope);
        let message = format!("the token {name:?} has the scope {scope}, which lacks {operation}");
        Err(ErrorBody::new(ErrorCode::Forbidden, message))
    }
}

/// The tokens that the node accepts.
#[derive(Clone)]
pub(crate) struct Authenticator {
    /// It has the owner's token.
    pub signer: Signer,
    pub token_file: TokenFile,
}

impl Authenticator {
    /// Accepts a token, or a signature with one.
    pub(super) fn authenticate_request(&self, head: &Parts) -> Result<Caller, ErrorBody> {
        let find_scoped_caller = || {
            self.list_tokens().into_iter().find_map(|token| {
                let signer = Signer { token: token.format_secret(), ..self.signer.clone() };
                Some(Caller { token: Some(token), ..verify_credentials(&signer, head)? })
            })
        };
        verify_credentials(&self.signer, head).or_else(find_scoped_caller).ok_or_else(|| {
            let message = "expected the header `Authorization: Bearer TOKEN` or a signature, with the \
                token that api.token held at the node's start, or one of `meshpay token list`";
            ErrorBody::new(ErrorCode::Unauthorized, message)
        })
    }

    /// Whether the token of `caller` has been revoked since its request arrived.
    pub(super) fn is_revoked(&self, caller: &Caller) -> bool {
        caller.token.as_ref().is_some_and(|token| !self.list_tokens().contains(token))
    }

    /// A file that cannot be read has no valid token. `meshpay token list` prints the cause.
    fn list_tokens(&self) -> Vec<ScopedToken> {
        self.token_file.list_tokens().unwrap_or_default()
    }
}

/// Returns the caller, with no scope yet, if `head` has the token of `signer` or a signature with it.
fn verify_credentials(signer: &Signer, head: &Parts) -> Option<Caller> {
    let authorization = head.headers.get(header::AUTHORIZATION)?.to_str().ok()?;
    let (scheme, credentials) = authorization.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        let is_valid = bool::from(credentials.as_bytes().ct_eq(signer.token.as_bytes()));
        return is_valid.then_some(Caller { token: None, signature: None, proof: None });
    }
    let signature =
        Signature::parse(credentials).filter(|_| scheme.eq_ignore_ascii_case(SCHEME))?;
    signer.verify_head(&head.method, head.uri.path_and_query()?.as_str(), &signature).then(|| {
        let proof = Some(signer.compute_proof(&signature));
        Caller { token: None, signature: Some(signature), proof }
    })
}
