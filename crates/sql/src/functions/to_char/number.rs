//! Templates for numbers: digits, a point, separators of thousands and `FM`.

use bytes::BytesMut;
use tidemark_base::{Code, Result};

use super::{take_literal, take_pattern, unsupported};
use crate::functions::Rounding::Nearest;
use crate::number::Number;

const NOT_BUILT: &str = "EEEE MI PL PR RN SG SP TH S B C L V";

pub(super) struct Template {
    parts: Vec<Part>,
    is_padded: bool,
    /// How many digits come before the point, and after it.
    whole: usize,
    fraction: usize,
    /// The first and last of all the digits that are written `0`.
    zeros: Option<(usize, usize)>,
}

#[derive(PartialEq)]
enum Part {
    Literal(String),
    Digit,
    Point,
    Separator,
}

impl Template {
    pub fn parse(mut rest: &str) -> Result<Self> {
        let (mut parts, mut is_padded, mut digits, mut whole) = (Vec::new(), true, 0, None);
        let mut zeros: Option<(usize, usize)> = None;
        while !rest.is_empty() {
            if let Some(pattern) = take_pattern(&mut rest, NOT_BUILT) {
                return Err(unsupported(pattern));
            }
            match take_pattern(&mut rest, "9 0 . D , G FM") {
                Some("FM") => is_padded = false,
                Some("," | "G") => parts.push(Part::Separator),
                Some("." | "D") if whole.replace(digits).is_none() => parts.push(Part::Point),
                Some("." | "D") => return Err(Code::SYNTAX_ERROR.error("multiple decimal points")),
                Some(digit) => {
                    if digit == "0" {
                        zeros = Some((zeros.map_or(digits, |zeros| zeros.0), digits));
                    }
                    digits += 1;
                    parts.push(Part::Digit);
                }
                None => parts.push(Part::Literal(take_literal(&mut rest))),
            }
        }
        let whole = whole.unwrap_or(digits);
        if whole == 0 || parts.contains(&Part::Point) && whole == digits {
            return Err(unsupported("of a number without digits on both sides of its point"));
        }
        Ok(Self { parts, is_padded, whole, fraction: digits - whole, zeros })
    }

    /// Rounds halves away from zero.
    pub fn show_exact(&self, value: &Number) -> String {
        let (rounded, mut text) = (value.rounded(self.fraction as i64, Nearest), BytesMut::new());
        rounded.abs().digits().put_text(&mut text);
        let text = String::from_utf8_lossy(&text);
        let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
        self.show(rounded.is_negative(), whole, fraction)
    }

    /// Shows no digit after the point beyond the `significant` ones.
    pub fn show_float(&self, value: f64, significant: usize, format_1: bool) -> String {
        if !value.is_finite() {
            let word = if value.is_nan() { "NaN" } else { "Infinity" };
            let places = self.fraction.min(significant.saturating_sub(word.len()));
            let places = if word.len() <= self.whole && !format_1 { 0 } else { places };
            return self.show(value < 0.0, word, &" ".repeat(places));
        }
        let room = significant.saturating_sub(format!("{:.0}", value.abs()).len());
        let digits = format!("{:.*}", self.fraction.min(room), value.abs());
        let (whole, fraction) = digits.split_once('.').unwrap_or((&digits, ""));
        self.show(value.is_sign_negative(), whole, fraction)
    }

    fn show(&self, is_negative: bool, whole: &str, fraction: &str) -> String {
        let (cells, mut text) = (self.cells(whole, fraction), String::new());
        let pad = |text: &mut String| text.extend(self.is_padded.then_some(' '));
        let (mut cells, mut has_begun) = (cells.into_iter(), false);
        for part in &self.parts {
            let shown = match part {
                Part::Literal(literal) => {
                    text.push_str(literal);
                    continue;
                }
                Part::Separator => has_begun.then_some(','),
                Part::Point if fraction.is_empty() && whole.len() <= self.whole => continue,
                Part::Point => Some('.'),
                Part::Digit if let Some(cell) = cells.next() => cell,
                Part::Digit => continue,
            };
            let Some(shown) = shown else {
                pad(&mut text);
                continue;
            };
            // The sign stands right before the first digit.
            if !std::mem::replace(&mut has_begun, true) {
                if is_negative {
                    text.push('-')
                } else {
                    pad(&mut text)
                }
                text.extend((*part == Part::Point && cells.len() == 0).then_some('0'));
            }
            text.push(shown);
        }
        text
    }

    /// What stands for each digit of the template. Those that are left out at the end have no cell.
    fn cells(&self, whole: &str, fraction: &str) -> Vec<Option<char>> {
        let Some(spare) = self.whole.checked_sub(whole.len()) else {
            return vec![Some('#'); self.whole + fraction.len()];
        };
        let (first_zero, last_zero) = self.zeros.unwrap_or((usize::MAX, 0));
        let hides_zero = whole == "0" && !fraction.is_empty() && first_zero >= self.whole;
        let fraction = match self.is_padded {
            true => fraction,
            false => {
                let forced = (last_zero + 1).saturating_sub(self.whole).min(fraction.len());
                &fraction[..fraction.trim_end_matches('0').len().max(forced)]
            }
        };
        let leading = (0..spare).map(|place| (place >= first_zero).then_some('0'));
        let mut cells: Vec<_> = leading.chain(whole.chars().map(Some)).collect();
        if hides_zero {
            cells[spare] = None;
        }
        cells.extend(fraction.trim_end().chars().map(Some));
        cells
    }
}
