//! The row that a last line without its end replaces. The line may have half a key, and then that
//! row must come back.
//!
//! It is kept in the ledger, which outlives the table's rows and columns. So it is sealed with the
//! file's text, which is at hand whenever the row is needed.

use std::io::{self, BufRead, BufReader, Read};

use anyhow::anyhow;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use itertools::Itertools;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::digest;
use serde::{Deserialize, Serialize};
use tokio_postgres::{Client, Error};

use super::source::escape;
use super::table::{Table, quote};
use super::unended::query_like;

/// Each column's id and value.
#[derive(Serialize, Deserialize)]
pub struct Replaced(Vec<(i32, Option<String>)>);

impl Replaced {
    /// The table's row with the key of a line of COPY's text.
    pub async fn find(line: &[u8], table: &Table, client: &Client) -> Result<Option<Self>, Error> {
        let texts = table.columns.iter().map(|it| format!("{}::text", quote(&it.name))).join(", ");
        let Some(row) = query_like(&texts, (line, table, |it| it.is_key), client).await? else {
            return Ok(None);
        };
        let cells = table.columns.iter().enumerate().map(|(at, it)| Ok((it.id, row.try_get(at)?)));
        cells.try_collect().map(Self).map(Some)
    }

    /// As COPY's text. A column that has been added since gets its default.
    pub fn line(&self, table: &Table) -> Vec<u8> {
        let mut line = Vec::new();
        for column in &table.columns {
            match self.0.iter().find(|it| it.0 == column.id) {
                Some((_, Some(value))) => escape(value.as_bytes(), &mut line),
                None if column.default.is_some() => line.extend(br"\D"),
                _ => line.extend(br"\N"),
            }
            line.push(b'\t');
        }
        line.pop();
        line.push(b'\n');
        line
    }

    pub fn seal(&self, text: impl Read) -> anyhow::Result<String> {
        let (mut nonce, mut bytes) = ([0; NONCE_LEN], serde_json::to_vec(self)?);
        getrandom::fill(&mut nonce).map_err(|error| anyhow!("no random numbers: {error}"))?;
        key_of(text)?
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
            .map_err(|_| anyhow!("a row is too long to be sealed"))?;
        Ok(BASE64_URL_SAFE_NO_PAD.encode([&nonce[..], &bytes].concat()))
    }

    /// `None` if it was sealed with another text.
    pub fn open(sealed: &str, text: impl Read) -> io::Result<Option<Self>> {
        let key = key_of(text)?;
        let open = |mut bytes: Vec<u8>| {
            let (nonce, rest) = bytes.split_first_chunk_mut()?;
            let plain = key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), rest);
            serde_json::from_slice(plain.ok()?).ok()
        };
        Ok(BASE64_URL_SAFE_NO_PAD.decode(sealed).ok().and_then(open))
    }
}

fn key_of(text: impl Read) -> io::Result<LessSafeKey> {
    let (mut text, mut hash) = (BufReader::new(text), digest::Context::new(&digest::SHA256));
    while let piece @ [_, ..] = text.fill_buf()? {
        hash.update(piece);
        let length = piece.len();
        text.consume(length);
    }
    let key = UnboundKey::new(&CHACHA20_POLY1305, hash.finish().as_ref());
    Ok(LessSafeKey::new(key.expect("the hash is as long as a key")))
}
