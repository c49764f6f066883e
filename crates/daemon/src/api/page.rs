//! What is served without a token: the files of the wallet page, and the OpenAPI document.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use axum::Router;
use axum::http::{HeaderName, HeaderValue, header};
use axum::routing::get;
use meshpay_runtime::model::Message;

const OPENER_POLICY: HeaderName = HeaderName::from_static("cross-origin-opener-policy");
const JSON: &str = "application/json";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! include_script {
    ($name:literal) => {
        (concat!("/", $name), JAVASCRIPT, include_str!(concat!("../../page/", $name)))
    };
}

/// Path, content type and content.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../page/index.html")),
    ("/wallet.css", "text/css; charset=utf-8", include_str!("../../page/wallet.css")),
    ("/licenses.txt", "text/plain; charset=utf-8", include_str!("../../page/licenses.txt")),
    ("/locales/es.json", JSON, include_str!("../../page/locales/es.json")),
    include_script!("api.js"),
    include_script!("balance.js"),
    include_script!("channels.js"),
    include_script!("codes.js"),
    include_script!("confirmation.js"),
    include_script!("controls.js"),
    include_script!("dom.js"),
    include_script!("format.js"),
    include_script!("history.js"),
    include_script!("invoice.js"),
    include_script!("language.js"),
    include_script!("main.js"),
    include_script!("messages.js"),
    include_script!("order.js"),
    include_script!("origin.js"),
    include_script!("pay.js"),
    include_script!("payees.js"),
    include_script!("payment.js"),
    include_script!("power.js"),
    include_script!("prepare.js"),
    include_script!("reservations.js"),
    include_script!("results.js"),
    include_script!("scanner.js"),
    include_script!("screen.js"),
    include_script!("signature.js"),
    include_script!("sound.js"),
    include_script!("till.js"),
    include_script!("town.js"),
];

/// Built at the first request, because most nodes never serve it.
static DOCUMENT: LazyLock<String> = LazyLock::new(|| {
    super::routes::build_document().to_json().expect("the document has only string keys")
});

/// The page's texts, and the node's messages under `node.CODE`.
static ENGLISH_CATALOG: LazyLock<String> = LazyLock::new(|| {
    let mut catalog: BTreeMap<String, String> =
        serde_json::from_str(include_str!("../../page/locales/en.json"))
            .expect("the catalog maps keys to texts");
    catalog.extend(
        Message::list_templates().map(|(code, text)| (format!("node.{code}"), text.into())),
    );
    serde_json::to_string(&catalog).expect("the catalog has only string keys")
});

/// The page may connect to `api_port`, where it finds a restarted node.
pub(super) fn build_routes<S: Clone + Send + Sync + 'static>(api_port: u16) -> Router<S> {
    // A policy cannot name an IPv6 address.
    let policy = format!(
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; base-uri 'none'; \
        connect-src 'self' http://*:{api_port}; form-action 'none'; frame-ancestors 'none'"
    );
    let policy = HeaderValue::try_from(policy).expect("the policy is visible ASCII");
    let serve_json = |json: &'static LazyLock<String>| {
        get(async move || ([(header::CONTENT_TYPE, JSON)], json.as_str()))
    };
    let router = Router::new()
        .route("/openapi.json", serve_json(&DOCUMENT))
        .route("/locales/en.json", serve_json(&ENGLISH_CATALOG));
    FILES.iter().fold(router, |router, &(path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, HeaderValue::from_static(content_type)),
            (header::CONTENT_SECURITY_POLICY, policy.clone()),
            (header::REFERRER_POLICY, HeaderValue::from_static("no-referrer")),
            // An opener could later get this origin, and with it the page's memory.
            (OPENER_POLICY, HeaderValue::from_static("same-origin")),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
