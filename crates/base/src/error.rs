//! Errors that carry a SQLSTATE from where they arise to the client.

use std::fmt;

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A SQLSTATE.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Code(pub [u8; 5]);

macro_rules! codes {
    ($($(#[$doc:meta])* $name:ident = $text:literal,)*) => {
        impl Code {
            $($(#[$doc])* pub const $name: Code = Code(*$text);)*
        }
    };
}

codes! {
    /// A warning that a write has rows which had already expired. Its text starts with their count.
    EXPIRED_ON_ARRIVAL = b"01T01",
    /// A peer could not be reached, or went away before it answered.
    CONNECTION_FAILURE = b"08006",
    PROTOCOL_VIOLATION = b"08P01",
    NOT_SUPPORTED = b"0A000",
    CARDINALITY_VIOLATION = b"21000",
    DATA_EXCEPTION = b"22000",
    STRING_TOO_LONG = b"22001",
    OUT_OF_RANGE = b"22003",
    INVALID_DATETIME = b"22007",
    DATETIME_OVERFLOW = b"22008",
    DIVISION_BY_ZERO = b"22012",
    INVALID_ENCODING = b"22021",
    INVALID_PARAMETER = b"22023",
    INVALID_TEXT = b"22P02",
    INVALID_BINARY = b"22P03",
    BAD_COPY_FORMAT = b"22P04",
    NOT_NULL_VIOLATION = b"23502",
    CHECK_VIOLATION = b"23514",
    ACTIVE_TRANSACTION = b"25001",
    READ_ONLY_TRANSACTION = b"25006",
    FAILED_TRANSACTION = b"25P02",
    INVALID_PASSWORD = b"28P01",
    DEPENDENT_OBJECTS = b"2BP01",
    /// Nothing happened, and trying again may help.
    RETRY = b"40001",
    /// The write may yet be saved.
    OUTCOME_UNKNOWN = b"40003",
    INSUFFICIENT_PRIVILEGE = b"42501",
    SYNTAX_ERROR = b"42601",
    DUPLICATE_COLUMN = b"42701",
    AMBIGUOUS_COLUMN = b"42702",
    UNDEFINED_COLUMN = b"42703",
    UNDEFINED_OBJECT = b"42704",
    DUPLICATE_OBJECT = b"42710",
    GROUPING_ERROR = b"42803",
    DATATYPE_MISMATCH = b"42804",
    WRONG_OBJECT_TYPE = b"42809",
    UNDEFINED_FUNCTION = b"42883",
    UNDEFINED_TABLE = b"42P01",
    DUPLICATE_TABLE = b"42P07",
    INVALID_TABLE_DEFINITION = b"42P16",
    DISK_FULL = b"53100",
    OUT_OF_MEMORY = b"53200",
    TOO_MANY_CONNECTIONS = b"53300",
    LIMIT_EXCEEDED = b"54000",
    TOO_COMPLEX = b"54001",
    WRONG_STATE = b"55000",
    CANCELED = b"57014",
    SHUTTING_DOWN = b"57P01",
    NOT_READY = b"57P03",
    IO_ERROR = b"58030",
    /// An object of the cold tier is missing or damaged.
    LOST_OBJECT = b"58P01",
    /// The epoch has left the history.
    EPOCH_TOO_OLD = b"72000",
    INTERNAL = b"XX000",
    CORRUPTED = b"XX001",
}

impl Code {
    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0).unwrap_or("XX000")
    }

    /// Whether one row's values can cause it. An infinite time or a NaN is "not supported" in places.
    pub fn is_of_values(self) -> bool {
        self.0.starts_with(b"22") || self == Self::NOT_SUPPORTED
    }

    pub fn error(self, message: impl Into<String>) -> Error {
        Error { code: self, message: message.into() }
    }
}

impl fmt::Debug for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

/// Bad input or an expected fault.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Error {
    pub code: Code,
    pub message: String,
}

impl Error {
    /// Refuses a construct by name.
    pub fn unsupported(construct: impl fmt::Display) -> Self {
        Code::NOT_SUPPORTED.error(format!("{construct} is not supported"))
    }

    /// Reports a bug that need only fail the work at hand.
    pub fn internal(what: impl fmt::Display) -> Self {
        Code::INTERNAL.error(format!("internal error: {what}"))
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Error {}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        use std::io::ErrorKind::{QuotaExceeded, StorageFull};
        match error.kind() {
            StorageFull | QuotaExceeded => Code::DISK_FULL.error(error.to_string()),
            _ => Code::IO_ERROR.error(error.to_string()),
        }
    }
}
