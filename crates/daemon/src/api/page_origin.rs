//! The address of the owner's page in this process, and the routes by which a page finds it.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use axum::extract::Query;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use meshpay_runtime::Wallet;
use meshpay_runtime::model::{ErrorBody, ErrorCode};
use serde::Deserialize;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::Notify;

use super::ErrorResponse;
use crate::page_key::{Challenge, LOCATION_PATH, PageKey, PageLocation};
use crate::signature::Signer;

/// Binds a random loopback address. A random port is not enough: a page can leave a service worker at each.
pub(crate) async fn bind_page() -> io::Result<(TcpListener, SocketAddr)> {
    let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random());
    let listener = TcpListener::bind((ip, 0)).await?;
    listener.local_addr().map(|address| (listener, address))
}

#[derive(Deserialize)]
struct LocationQuery {
    #[serde(with = "hex")]
    challenge: Challenge,
}

#[derive(Clone)]
pub(super) struct PageOrigin {
    key: PageKey,
    /// It has the token that is valid at this origin.
    pub signer: Signer,
    pub api_address: SocketAddr,
    /// Notified when a client learns the address. Most nodes never serve the page.
    pub demand: Arc<Notify>,
}

impl PageOrigin {
    pub fn new(api_signer: &Signer, address: SocketAddr) -> Self {
        let (key, nonce) = (PageKey::derive(&api_signer.token), api_signer.nonce.clone());
        let signer = Signer { token: key.derive_token(address, &nonce), address, nonce };
        Self { key, signer, api_address: api_signer.address, demand: Arc::default() }
    }

    /// The page of an earlier process calls this route from another origin.
    pub fn build_location_route(&self) -> Router<Wallet> {
        let Self { key, signer: Signer { address, nonce, .. }, demand, .. } = self.clone();
        let get_location = async move |Query(query): Query<LocationQuery>| {
            demand.notify_one();
            let proof = key.compute_proof(query.challenge, address, &nonce);
            let location = PageLocation { address, nonce, proof };
            ([(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")], Json(location))
        };
        Router::new().route(LOCATION_PATH, get(get_location))
    }

    /// Builds the route for the server at `address`. Only this origin gives out the key: a connection to the
    /// API's address may pass through a process that had its port.
    pub fn build_key_route(&self, address: SocketAddr) -> Router<Wallet> {
        let body = json!({ "key": self.key, "api_address": self.api_address });
        let body = (address == self.signer.address).then_some(body);
        let get_key = async move || match body {
            Some(body) => Json(body).into_response(),
            None => {
                let message = "the owner's page is at the address that `meshpay wallet` prints";
                ErrorResponse(ErrorBody::new(ErrorCode::Forbidden, message)).into_response()
            }
        };
        Router::new().route("/page/key", get(get_key))
    }
}
