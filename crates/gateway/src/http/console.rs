//! The console's files, which are part of the binary. They hold no data, and so need no login.

use axum::Router;
use axum::http::HeaderName;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;

/// The page loads only these files, no other site may frame it, and no text can become markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! files {
    ($($name:literal),*) => {
        &[$((concat!("/console/", $name), include_str!(concat!("../../console/", $name)))),*]
    };
}

const PAGE: &str = include_str!("../../console/index.html");
const FILES: &[(&str, &str)] = files![
    "icon.svg",
    "style.css",
    "chart.js",
    "dom.js",
    "editor.js",
    "fleet.js",
    "format.js",
    "kafka.js",
    "main.js",
    "nodes.js",
    "overview.js",
    "queries.js",
    "session.js",
    "table.js",
    "time.js",
    "view.js",
    "views.js"
];

fn headers(path: &str) -> [(HeaderName, &'static str); 5] {
    let kind = match path.rsplit('.').next() {
        Some("js") => "text/javascript; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/html; charset=utf-8",
    };
    [
        (CONTENT_TYPE, kind),
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (REFERRER_POLICY, "same-origin"),
        (CACHE_CONTROL, "no-cache"),
    ]
}

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let files = [("/", PAGE)].into_iter().chain(FILES.iter().copied());
    files.fold(Router::new(), |routes, (path, text)| routes.route(path, get((headers(path), text))))
}
