//! The envelope around everything that is stored: `payload | version (1) | CRC-32 (4)`.
//!
//! Payloads are postcard, which stores no names. A sealed value is decoded with its own version in
//! force, so one type reads every version: a field that came later is marked with [`since_4`] or
//! the like, and takes no bytes in older data. A message between nodes is `version (1) | payload`,
//! and is read in the same way. What is neither has no version, and cannot gain fields.

use std::cell::Cell;
use std::marker::PhantomData;
use std::thread::LocalKey;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Code, Result, release};

/// The newest version of the stored format and of the protocol. Every earlier format is read too.
/// What is written has the version that is [in force](release::in_force).
pub const FORMAT_VERSION: u8 = 6;
/// What sealing adds to a payload.
pub const TRAILER_BYTES: usize = 5;

thread_local! {
    /// The version of what this thread is encoding or decoding. Serde has no other way to tell a field.
    static AT_HAND: Cell<u8> = const { Cell::new(FORMAT_VERSION) };
}

/// Decodes a field that format 1 lacks, and gives its default there. The `default` is for JSON:
///
/// ```text
/// #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
/// ```
pub fn since_2<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    since(2, deserializer)
}

/// As [`since_2`], for a field that formats 1 and 2 lack.
pub fn since_3<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    since(3, deserializer)
}

/// As [`since_2`], for a field that formats 1 to 3 lack.
pub fn since_4<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    since(4, deserializer)
}

pub(crate) fn since<'de, D, T>(version: u8, deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    if AT_HAND.get() < version { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// The contents of a message, or of a sealed value whose checksum is right.
#[derive(Clone, Copy)]
pub struct Payload<'a> {
    pub bytes: &'a [u8],
    pub version: u8,
}

impl<'a> Payload<'a> {
    /// Checks what [`seal`] made, in this release or an earlier one.
    pub fn of(sealed: &'a [u8]) -> Result<Self> {
        let (bytes, trailer) = sealed.split_at(sealed.len().saturating_sub(TRAILER_BYTES));
        Ok(Self { bytes, version: Seal::of(bytes).check(trailer)? })
    }

    /// Opens a [`message`] from a node of this cluster, whose version is thereby in force here too.
    pub fn from_peer(message: &'a [u8]) -> Result<Self> {
        Self::from_stranger(message).inspect(|payload| release::adopt(payload.version))
    }

    /// Opens a [`message`] from somebody who may belong to another cluster.
    pub fn from_stranger(message: &'a [u8]) -> Result<Self> {
        match message.split_first() {
            Some((&version @ 1..=FORMAT_VERSION, bytes)) => Ok(Self { bytes, version }),
            _ => Err(Code::PROTOCOL_VIOLATION.error("a message has an unknown version")),
        }
    }

    /// Decodes a value from the front, and returns what follows it.
    pub fn split<T: DeserializeOwned>(self) -> Result<(T, &'a [u8])> {
        in_version(self.version, || split(self.bytes))
    }

    pub fn decode<T: DeserializeOwned>(self) -> Result<T> {
        self.split().map(|(value, _)| value)
    }
}

pub(crate) fn version_at_hand() -> u8 {
    AT_HAND.get()
}

fn in_version<T>(version: u8, work: impl FnOnce() -> T) -> T {
    with_set(&AT_HAND, version, work)
}

/// Gives a thread's variable a value for as long as some work takes.
pub(crate) fn with_set<V: Copy, T>(
    variable: &'static LocalKey<Cell<V>>,
    value: V,
    work: impl FnOnce() -> T,
) -> T {
    struct Restore<V: Copy + 'static>(&'static LocalKey<Cell<V>>, V);
    impl<V: Copy> Drop for Restore<V> {
        fn drop(&mut self) {
            self.0.set(self.1);
        }
    }
    let _outer = Restore(variable, variable.replace(value));
    work()
}

/// The checksum of a payload, which may come in pieces.
#[derive(Default)]
pub struct Seal(crc32fast::Hasher);

impl Seal {
    pub fn of(piece: &[u8]) -> Self {
        let mut seal = Self::default();
        seal.update(piece);
        seal
    }

    pub fn update(&mut self, piece: &[u8]) {
        self.0.update(piece);
    }

    /// Takes in the pieces that another has seen, as if they came next.
    pub fn append(&mut self, later: &Self) {
        self.0.combine(&later.0);
    }

    /// What follows the payload.
    pub fn trailer(self) -> [u8; TRAILER_BYTES] {
        self.trailer_in(release::in_force())
    }

    fn trailer_in(mut self, version: u8) -> [u8; TRAILER_BYTES] {
        self.update(&[version]);
        let [a, b, c, d] = self.0.finalize().to_le_bytes();
        [version, a, b, c, d]
    }

    /// Checks the trailer that followed the payload, and returns its version.
    pub fn check(self, trailer: &[u8]) -> Result<u8> {
        match trailer.first().filter(|&&version| self.trailer_in(version) == trailer) {
            Some(&version @ 1..=FORMAT_VERSION) => Ok(version),
            Some(version) => Err(Code::NOT_SUPPORTED.error(format!(
                "the data has format version {version}, and this release reads versions 1 to \
                 {FORMAT_VERSION}"
            ))),
            None => Err(Code::CORRUPTED.error("the data does not match its checksum")),
        }
    }
}

/// Closes a payload that is the same in every version.
pub fn seal(mut payload: Vec<u8>) -> Bytes {
    payload.extend(Seal::of(&payload).trailer());
    payload.into()
}

/// The version that a value was sealed in.
pub fn version_of(sealed: &[u8]) -> Result<u8> {
    Payload::of(sealed).map(|payload| payload.version)
}

/// Checks what [`seal`] made, and returns a payload that is the same in every version.
pub fn unseal(sealed: &[u8]) -> Result<&[u8]> {
    Payload::of(sealed).map(|payload| payload.bytes)
}

/// Encodes a value for use inside something that has its own checksum.
pub fn to_vec<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our types serialize")
}

/// As [`to_vec`], after the bytes that are there.
pub fn append<T: Serialize + ?Sized>(bytes: Vec<u8>, value: &T) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("our types serialize")
}

/// Decodes what [`to_vec`] made.
pub fn from_slice<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    split(bytes).map(|(value, _)| value)
}

/// Decodes a value from the front of `bytes`, and returns what follows it.
pub fn split<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8])> {
    postcard::take_from_bytes(bytes)
        .map_err(|error| Code::CORRUPTED.error(format!("the data is malformed: {error}")))
}

/// A value that is kept encoded to save memory. It is stored and sent as the value itself.
#[derive(Debug)]
pub struct Packed<T>(Box<[u8]>, PhantomData<T>);

impl<T: Serialize + DeserializeOwned> Packed<T> {
    pub fn new(value: &T) -> Self {
        Self(in_version(FORMAT_VERSION, || to_vec(value)).as_slice().into(), PhantomData)
    }

    pub fn get(&self) -> T {
        let payload = Payload { bytes: &self.0, version: FORMAT_VERSION };
        payload.decode().expect("our types deserialize")
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }
}

impl<T: Serialize + DeserializeOwned> Serialize for Packed<T> {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.get().serialize(to)
    }
}

impl<'de, T: Serialize + DeserializeOwned> Deserialize<'de> for Packed<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        T::deserialize(from).map(|value| Self::new(&value))
    }
}

/// Encodes and seals a value.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    encode_with(value, |_| {})
}

/// Seals a value together with the bytes that `append` adds after it.
pub fn encode_with<T: Serialize + ?Sized>(value: &T, append: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let version = release::in_force();
    let mut payload = in_version(version, || to_vec(value));
    append(&mut payload);
    payload.extend(Seal::of(&payload).trailer_in(version));
    payload.into()
}

/// Encodes a value for another node. The connection adds the checksum.
pub fn message<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let version = release::in_force();
    in_version(version, || to_vec(&(version, value)))
}

/// Checks and decodes what [`encode`] made.
pub fn decode<T: DeserializeOwned>(sealed: &[u8]) -> Result<T> {
    Payload::of(sealed)?.decode()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_or_cut_is_found() {
        let sealed = encode("tide");
        assert_eq!(decode::<String>(&sealed).unwrap(), "tide");
        for bit in 0..sealed.len() * 8 {
            let mut damaged = sealed.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(unseal(&damaged).unwrap_err().code, Code::CORRUPTED);
            assert_eq!(unseal(&sealed[..bit / 8]).unwrap_err().code, Code::CORRUPTED);
        }
    }

    fn sealed_in(version: u8, value: &impl Serialize) -> Vec<u8> {
        let mut sealed = [to_vec(value), vec![version]].concat();
        sealed.extend(crc32fast::hash(&sealed).to_le_bytes());
        sealed
    }

    #[test]
    fn an_unknown_version_is_named() {
        for version in [0, FORMAT_VERSION + 1] {
            let refusal = unseal(&sealed_in(version, &7)).unwrap_err().message;
            assert!(refusal.contains(&format!("format version {version},")));
        }
    }

    #[test]
    fn an_added_field_is_left_out_of_an_earlier_version() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Grown(u8, #[serde(with = "release::Added::<4>")] u8, u8);
        assert_eq!(in_version(4, || to_vec(&Grown(1, 2, 3))), [1, 2, 3]);
        let bytes = &in_version(3, || to_vec(&Grown(1, 2, 3)));
        assert_eq!(bytes, &[1, 3]);
        assert_eq!(Payload { bytes, version: 3 }.decode(), Ok(Grown(1, 0, 3)));
    }

    #[test]
    fn a_later_field_takes_its_default_in_older_data() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        enum Grown {
            Fields {
                first: u8,
                #[serde(default, deserialize_with = "since_2")]
                added: Option<String>,
                last: u8,
            },
            Tuple(u8, #[serde(default, deserialize_with = "since_2")] u64),
        }
        let grown = |added: Option<&str>, number| {
            let added = added.map(String::from);
            (Grown::Fields { first: 5, added, last: 6 }, Grown::Tuple(7, number))
        };
        let old = sealed_in(1, &((0u8, 5u8, 6u8), (1u8, 7u8)));
        assert_eq!(decode(&old), Ok(grown(None, 0)));
        let new = grown(Some("tide"), 8);
        assert_eq!(from_slice(&to_vec(&new)).as_ref(), Ok(&new), "the version ends with its value");
        assert_eq!(decode(&encode(&new)), Ok(new));
    }
}
