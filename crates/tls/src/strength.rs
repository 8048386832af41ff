//! Whether a secret or a password is beyond guessing.

use std::collections::BTreeSet;

/// A guess of a secret costs 600,000 rounds of PBKDF2, which adds about 20, and one of a password a login.
const MIN_BITS: usize = 48;

/// It is an estimate, which knows no famous sentence.
pub fn is_unguessable(secret: &[u8]) -> bool {
    // A run of digits, or of letters of one case, is worth no more than a common word or a date.
    let class = |it: &u8| (it.is_ascii_digit(), it.is_ascii_lowercase(), it.is_ascii_uppercase());
    let runs = BTreeSet::from_iter(secret.chunk_by(|one, next| class(one) == class(next)));
    let bits = |run: &[u8]| match run[0].is_ascii_punctuation() || run[0] == b' ' {
        true => 2,
        false => (4 * run.len()).min(10),
    };
    // But a generator may draw from one class only. This many are 128 bits in base 32.
    let is_drawn = |part: &[u8]| part.len() >= 26 && BTreeSet::from_iter(part).len() >= 8;
    let is_hex = secret.len() >= 20
        && secret.iter().all(u8::is_ascii_hexdigit)
        && secret.iter().any(u8::is_ascii_alphabetic)
        && BTreeSet::from_iter(secret).len() >= 6;
    is_hex
        || runs.into_iter().map(bits).sum::<usize>() >= MIN_BITS
        || secret.split(|it| !it.is_ascii_alphanumeric()).any(is_drawn)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drawn_secret_passes_in_any_alphabet() {
        for secret in [
            "5f1c9e07b3d24a68c0e97d41ab826f35",
            "MZXWKYTBOJQWEYLSMFRGGZDFNB",
            "qhvzkdmwuetrxplsnabfoygcij",
            "80417395526038174962805317",
            "k3Jx+9bQe/Tz0mWa7RfL2g==",
        ] {
            assert!(is_unguessable(secret.as_bytes()), "{secret}");
        }
        for phrase in [&"a".repeat(64), "Harbour-lights-at-7", "tidemark-production-2027"] {
            assert!(!is_unguessable(phrase.as_bytes()), "{phrase}");
        }
    }
}
