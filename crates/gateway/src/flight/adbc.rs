//! Whether ADBC's driver knows that there are transactions.
//!
//! It asks once, as it connects. If the node is down then and there is no handshake to fail, it takes
//! the answer for a no, and `rollback()` does nothing. The socket cannot remember who has been told,
//! as gRPC reconnects. But the driver takes its authorization from any reply, so the answer marks that.

use arrow_flight::sql::{CommandGetSqlInfo, SqlInfo};
use tonic::codegen::http::header::{AUTHORIZATION, USER_AGENT};
use tonic::codegen::http::{HeaderMap, HeaderValue};
use tonic::metadata::MetadataMap;

const DRIVER: &[u8] = b"ADBC Flight SQL Driver";
/// Before the authorization of a driver that has been told.
const MARK: &[u8] = b"Told";

/// Whether a call is the driver's, and has no token to show that it has reached a node.
fn needs_mark(call: &HeaderMap) -> bool {
    let begins = |name, start| call.get(name).is_some_and(|it| it.as_bytes().starts_with(start));
    begins(USER_AGENT, DRIVER) && !begins(AUTHORIZATION, b"Bearer ")
}

/// The headers of the answer to a question about the server.
pub fn answer_headers(question: &CommandGetSqlInfo, call: &MetadataMap) -> MetadataMap {
    let (call, mut answer) = (call.as_ref(), HeaderMap::new());
    if question.info == [SqlInfo::FlightSqlServerTransaction as u32] && needs_mark(call) {
        let login = call.get(AUTHORIZATION).map(HeaderValue::as_bytes).unwrap_or_default();
        if let Ok(mut marked) = HeaderValue::from_bytes([MARK, login].join(&b' ').trim_ascii()) {
            marked.set_sensitive(true);
            answer.insert(AUTHORIZATION, marked);
        }
    }
    MetadataMap::from_headers(answer)
}

/// Takes the mark off a call, and says whether it lacks one that it needs.
pub fn take_mark(call: &mut HeaderMap) -> bool {
    let login = call.get(AUTHORIZATION).and_then(|it| it.as_bytes().strip_prefix(MARK));
    let Some(login) = login else { return needs_mark(call) };
    match HeaderValue::from_bytes(login.trim_ascii()).ok().filter(|it| !it.is_empty()) {
        Some(login) => call.insert(AUTHORIZATION, login),
        None => call.remove(AUTHORIZATION),
    };
    false
}
