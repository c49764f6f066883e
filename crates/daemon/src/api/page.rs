//! What is served without a token: the files of the wallet page, and the OpenAPI document.

use axum::http::header;
use axum::routing::get;
use axum::{Json, Router};

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src data:; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// Path, content type and content.
const FILES: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("../../page/index.html")),
    ("/wallet.css", "text/css; charset=utf-8", include_str!("../../page/wallet.css")),
    ("/api.js", JAVASCRIPT, include_str!("../../page/api.js")),
    ("/dom.js", JAVASCRIPT, include_str!("../../page/dom.js")),
    ("/main.js", JAVASCRIPT, include_str!("../../page/main.js")),
    ("/overview.js", JAVASCRIPT, include_str!("../../page/overview.js")),
    ("/pay.js", JAVASCRIPT, include_str!("../../page/pay.js")),
    ("/payees.js", JAVASCRIPT, include_str!("../../page/payees.js")),
    ("/payment.js", JAVASCRIPT, include_str!("../../page/payment.js")),
    ("/till.js", JAVASCRIPT, include_str!("../../page/till.js")),
];

pub(super) fn build_routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    // The document is built per request, because most nodes never serve it.
    let get_document = async || Json(super::routes::build_document());
    let router = Router::new().route("/openapi.json", get(get_document));
    FILES.into_iter().fold(router, |router, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::REFERRER_POLICY, "no-referrer"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
