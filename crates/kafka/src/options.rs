//! What a statement's options mean. No error repeats a value, which may be a misplaced password.

use std::sync::Arc;

use reqwest::Url;
use tidemark_base::{Code, Error, Result, release};
use tidemark_catalog::{KafkaOptions, Offsets};
use tidemark_ingest::copy;
use tidemark_ingest::records::{Envelope, Format, Origin, Reading, TimeUnit};
use tidemark_sql::Zone;
use tidemark_sql::lexer::Lexer;
use tidemark_sql::value::parse_boolean;

/// Enough for a long chain of certificates. Every version of the catalog has a copy.
const MAX_BYTES: usize = 256 << 10;

const NAMES: &str = "brokers topic format tls tls_ca tls_certificate tls_key sasl user password \
    columns delimiter null quote escape registry registry_user registry_password registry_ca \
    time_zone time_unit envelope origin_key replica_identity schema decimals";

/// How to reach a topic.
pub struct Address {
    pub brokers: String,
    pub topic: String,
    pub tls: Option<Tls>,
    pub login: Option<(Mechanism, Login)>,
}

/// Certificates and keys are PEM text, so that SQL names no file of a node.
pub struct Tls {
    /// Trusted in place of the machine's authorities.
    pub authority: Option<String>,
    /// The client's certificate and its key.
    pub identity: Option<(String, String)>,
}

/// A user and a password.
pub type Login = (String, String);

#[derive(Clone, Copy)]
pub enum Mechanism {
    Plain,
    ScramSha256,
    ScramSha512,
}

#[derive(Clone)]
pub struct RegistryAddress {
    pub url: Url,
    pub login: Option<Login>,
    pub authority: Option<String>,
}

pub enum Start {
    /// These offsets, and the earliest of each partition that they leave out.
    At(Offsets),
    Latest,
}

pub struct SourceOptions {
    pub address: Address,
    pub reading: Reading,
    pub registry: Option<RegistryAddress>,
}

/// The options that have not been looked at yet.
struct Unread(KafkaOptions);

pub fn invalid(message: impl Into<String>) -> Error {
    Code::INVALID_PARAMETER.error(message)
}

fn unknown(name: &str) -> Error {
    invalid(format!("the option {name} is unknown, or of no use here"))
}

/// Fails unless a source or sink could keep an option of this name.
pub fn check_known(name: &str) -> Result<()> {
    NAMES.split(' ').any(|it| it == name).then_some(()).ok_or_else(|| unknown(name))
}

impl Unread {
    pub fn new(options: &KafkaOptions) -> Result<Self> {
        if options.0.values().map(String::len).sum::<usize>() > MAX_BYTES {
            return Err(Code::LIMIT_EXCEEDED.error(format!("the options exceed {MAX_BYTES} bytes")));
        }
        Ok(Self(options.clone()))
    }

    fn take(&mut self, name: &str) -> Option<String> {
        debug_assert_eq!(check_known(name), Ok(()));
        self.0.0.remove(name)
    }

    fn require(&mut self, name: &str) -> Result<String> {
        self.take(name).ok_or_else(|| invalid(format!("the option {name} is required")))
    }

    fn parse<T>(
        &mut self,
        name: &str,
        is: &str,
        parse: impl Fn(&str) -> Option<T>,
    ) -> Result<Option<T>> {
        let parse = |text: String| parse(&text).ok_or_else(|| invalid(format!("{name} is {is}")));
        self.take(name).map(parse).transpose()
    }

    fn choose<T: Copy>(&mut self, name: &str, choices: &[(&str, T)]) -> Result<Option<T>> {
        let words = Vec::from_iter(choices.iter().map(|(word, _)| format!("'{word}'")));
        let find = |text: &str| Some(choices.iter().find(|it| it.0.eq_ignore_ascii_case(text))?.1);
        self.parse(name, &words.join(" or "), find)
    }

    fn names(&mut self, name: &str) -> Result<Option<Vec<String>>> {
        self.parse(name, "a list of names", |text| {
            let mut lexer = Lexer::new(text);
            lexer.list(Lexer::name).ok().filter(|_| lexer.is_at_end())
        })
    }

    fn pair(&mut self, one: &str, other: &str) -> Result<Option<(String, String)>> {
        match (self.take(one), self.take(other)) {
            (Some(_), None) => Err(invalid(format!("{one} needs the option {other}"))),
            (None, Some(_)) => Err(invalid(format!("{other} needs the option {one}"))),
            (one, other) => Ok(one.zip(other)),
        }
    }

    fn finish(self) -> Result<()> {
        self.0.0.keys().next().map_or(Ok(()), |name| Err(unknown(name)))
    }

    fn address(&mut self) -> Result<Address> {
        use Mechanism::*;
        let (authority, identity) = (self.take("tls_ca"), self.pair("tls_certificate", "tls_key")?);
        let is_implied = authority.is_some() || identity.is_some();
        let has_tls = match self.parse("tls", "true or false", parse_boolean)? {
            Some(false) if is_implied => return Err(invalid("certificates need tls = true")),
            said => said.or(is_implied.then_some(true)),
        };
        let all =
            [("plain", Plain), ("scram-sha-256", ScramSha256), ("scram-sha-512", ScramSha512)];
        let login = match (self.choose("sasl", &all)?, self.pair("user", "password")?) {
            (None, Some(_)) | (Some(_), None) => {
                return Err(invalid("the options sasl, user and password go together"));
            }
            (mechanism, login) => mechanism.zip(login),
        };
        Ok(Address {
            brokers: self.require("brokers")?,
            topic: self.require("topic")?,
            tls: has_tls.unwrap_or(login.is_some()).then_some(Tls { authority, identity }),
            login,
        })
    }

    fn csv(&mut self) -> Result<Format> {
        let given = ["delimiter", "null", "quote", "escape"].map(|it| Some((it, self.take(it)?)));
        let given = given.into_iter().flatten().chain([("format", "csv".into())]);
        let given = given.map(|(name, value)| (name.into(), copy::Columns::Listed(vec![value])));
        let options = Arc::new(copy::Options::new(given.collect(), true)?);
        let columns = self.names("columns")?;
        Ok(Format::Csv { options, columns: columns.unwrap_or_default() })
    }

    fn envelope(&mut self) -> Result<Envelope> {
        use Envelope::{Debezium, Flattened};
        let all = [("none", Envelope::None), ("debezium", Debezium), ("flattened", Flattened)];
        let given = self.choose("envelope", &all)?;
        if given.is_some_and(|it| it != Debezium) {
            release::require(6, "that envelope")?;
        }
        Ok(given.unwrap_or(Envelope::Unstated))
    }

    fn origin(&mut self, format: &Format) -> Result<Origin> {
        let key = self.names("origin_key")?;
        let identity = self.choose("replica_identity", &[("default", false), ("full", true)])?;
        let schema = match format {
            Format::Json => {
                self.parse("schema", "the schema that an event has beside its payload", |text| {
                    let schema: serde_json::Value = serde_json::from_str(text).ok()?;
                    schema["fields"].is_array().then(|| text.to_owned())
                })?
            }
            _ => None,
        };
        if key.is_some() || identity.is_some() || schema.is_some() {
            release::require(6, "a source's origin_key, replica_identity or schema")?;
        }
        Ok(Origin { key, logs_whole_rows: identity.unwrap_or_default(), schema })
    }

    fn registry(&mut self) -> Result<RegistryAddress> {
        let is_plain = |url: &Url| {
            matches!(url.scheme(), "http" | "https")
                && !url.authority().contains('@')
                && url.query().is_none()
        };
        let url = Url::parse(&self.require("registry")?).ok().filter(is_plain).ok_or_else(|| {
            invalid("registry is an http:// or https:// address; a login goes in registry_user and registry_password")
        })?;
        let login = self.pair("registry_user", "registry_password")?;
        Ok(RegistryAddress { url, login, authority: self.take("registry_ca") })
    }
}

impl SourceOptions {
    pub fn new(options: &KafkaOptions) -> Result<Self> {
        use TimeUnit::*;
        let mut unread = Unread::new(options)?;
        let address = unread.address()?;
        let (format, registry) = match &*unread.require("format")?.to_lowercase() {
            "json" => (Format::Json, None),
            "csv" => (unread.csv()?, None),
            "avro" => (Format::Avro, Some(unread.registry()?)),
            _ => return Err(invalid("format is 'json', 'csv' or 'avro'")),
        };
        let zone = unread.parse("time_zone", "a zone's name", |name| Zone::parse(name).ok())?;
        let mut reading = Reading { zone: zone.unwrap_or(Zone::UTC), ..Reading::new(format) };
        if !matches!(reading.format, Format::Csv { .. }) {
            let units =
                [("s", Second), ("ms", Millisecond), ("us", Microsecond), ("ns", Nanosecond)];
            reading.time_unit = unread.choose("time_unit", &units)?;
            reading.envelope = unread.envelope()?;
            if reading.is_debezium() {
                reading.origin = unread.origin(&reading.format)?;
            }
            // Stored sources may have it. A schema now tells what it did.
            unread.take("decimals");
        }
        unread.finish().map(|()| Self { address, reading, registry })
    }
}

pub fn sink_address(options: &KafkaOptions) -> Result<Address> {
    let mut unread = Unread::new(options)?;
    let address = unread.address()?;
    unread.choose("format", &[("json", ())])?;
    unread.finish().map(|()| address)
}

impl Start {
    pub fn new(text: Option<&str>) -> Result<Self> {
        let pair = |pair: &str| {
            let (partition, offset) = pair.trim().split_once(':')?;
            Some((partition.parse().ok()?, offset.parse::<u64>().ok()?.into()))
        };
        match text {
            None | Some("earliest") => Ok(Self::At(Offsets::new())),
            Some("latest") => Ok(Self::Latest),
            Some(list) => list.split(',').map(pair).collect::<Option<_>>().map(Self::At).ok_or_else(|| {
                invalid("start is 'earliest', 'latest', or partitions and offsets, as in '0:120,1:88'")
            }),
        }
    }
}
