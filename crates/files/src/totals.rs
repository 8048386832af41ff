//! A spreadsheet's last row of totals, which would double every sum.

use super::source::cells;
use super::table::{Kind, Table};

const LABELS: [&str; 6] = ["total", "totals", "grand total", "sum", "summe", "totalt"];
/// Sums of fractions differ by less than this share, whatever their order.
const ROUNDING: f64 = 1e-9;

/// A row that is labelled as totals, and what the file's rows add up to. All are COPY's text.
pub struct Totals {
    label: (usize, Vec<u8>),
    /// For each of its numbers, its column, its value and that column's sum, which includes it.
    numbers: Vec<(usize, f64, f64)>,
    rows: u64,
    labelled_rows: u64,
}

impl Totals {
    /// `None` if the row has no such label, or only zeros.
    pub fn suspect(row: &[u8], table: &Table) -> Option<Self> {
        let is_label = |cell: &[u8]| {
            let word = cell.trim_ascii();
            let word = word.strip_suffix(b":").unwrap_or(word);
            LABELS.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes()))
        };
        let (at, label) = cells(row).enumerate().find(|it| is_label(it.1))?;
        let is_number =
            |at: usize| matches!(table.columns[at].kind, Kind::Integer | Kind::Fraction);
        let numbers = cells(row).enumerate().filter(|it| is_number(it.0));
        let numbers: Vec<_> =
            numbers.filter_map(|(at, cell)| Some((at, number(cell)?, 0.0))).collect();
        let is_telling = numbers.iter().any(|it| it.1 != 0.0);
        is_telling.then(|| Self { label: (at, label.into()), numbers, rows: 0, labelled_rows: 0 })
    }

    /// Takes each of the file's rows, also the last.
    pub fn add(&mut self, row: &[u8]) {
        let cells = Vec::from_iter(cells(row));
        self.rows += 1;
        self.labelled_rows += u64::from(cells[self.label.0] == self.label.1);
        for (at, _, sum) in &mut self.numbers {
            *sum += number(cells[*at]).unwrap_or(0.0);
        }
    }

    /// Whether it alone has its label, and each of its numbers is the sum of two or more rows above.
    pub fn add_up(&self) -> bool {
        let is_sum =
            |&(_, own, all): &(_, f64, f64)| (all - 2.0 * own).abs() <= ROUNDING * own.abs();
        self.rows > 2 && self.labelled_rows == 1 && self.numbers.iter().all(is_sum)
    }
}

fn number(cell: &[u8]) -> Option<f64> {
    str::from_utf8(cell).ok()?.parse().ok()
}
