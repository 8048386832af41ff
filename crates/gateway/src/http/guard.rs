//! Who may send SQL over HTTP.
//!
//! Each request carries the password itself. There is no cookie, and the browser is never asked to
//! remember a login, so a page on another site has nothing to ride on. A node without a password
//! needs more, since any page can make a browser send a request to a loopback address:
//!
//! - The body must be declared as JSON. A browser asks before it sends that to another site, and
//!   the node never agrees.
//! - A request that a browser marks as another site's is refused.
//! - The host must be a loopback one. A site could otherwise point its own name at this machine,
//!   and so count as the same site.

use std::net::IpAddr;

use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use tidemark_base::{Code, Error};

use crate::Shared;
use crate::password::check_basic;

const NOT_ALLOWED: Code = Code(*b"42501");

pub fn admit(shared: &Shared, headers: &HeaderMap) -> Result<(), (StatusCode, Error)> {
    let text = |name: &str| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let forbidden = |why: &str| Err((StatusCode::FORBIDDEN, NOT_ALLOWED.error(why)));
    let host = text(HOST.as_str()).unwrap_or_default();
    let is_own = |origin: &str| origin.split_once("://").is_some_and(|(_, from)| from == host);
    // A proxy may rewrite the host, so the browser's own verdict comes first.
    let is_same_site = match text("sec-fetch-site") {
        Some(site) => site == "same-origin",
        None => text(ORIGIN.as_str()).is_none_or(is_own),
    };
    if !is_same_site {
        return forbidden("a page on another site cannot send SQL");
    }
    if shared.password.is_none() && !is_loopback(host) {
        return forbidden("a node without a password takes SQL only at a loopback address");
    }
    let kind = text(CONTENT_TYPE.as_str()).and_then(|kind| kind.split(';').next());
    if !kind.is_some_and(|kind| kind.trim().eq_ignore_ascii_case("application/json")) {
        let error = Code::PROTOCOL_VIOLATION.error("the content type must be application/json");
        return Err((StatusCode::UNSUPPORTED_MEDIA_TYPE, error));
    }
    check_basic(shared.password.as_ref(), text(AUTHORIZATION.as_str()))
        .map_err(|error| (StatusCode::UNAUTHORIZED, error))
}

fn is_loopback(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}
