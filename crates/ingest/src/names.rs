//! Which column a name in a file or record means.

/// The column with exactly this name, or else the only one that differs from it just in case and
/// in how its words are joined.
pub fn find_alike<'a>(columns: impl Iterator<Item = &'a str> + Clone, name: &str) -> Option<usize> {
    fn letters(name: &str) -> impl Iterator<Item = char> {
        name.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase)
    }
    let exact = columns.clone().position(|own| own == name);
    let mut alike = columns.enumerate().filter(|(_, own)| letters(own).eq(letters(name)));
    exact.or_else(|| Some(alike.next().filter(|_| alike.next().is_none())?.0))
}
