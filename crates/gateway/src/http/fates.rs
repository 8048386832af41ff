//! What became of each change in a text, so that the console need not guess it from tags.

use serde::Serialize;

use tidemark_sql::statement::Statement;

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Fate {
    Saved,
    Undone,
    Unknown,
}

#[derive(Default)]
pub struct Fates {
    /// By result. `None` while a change waits for its transaction's end.
    changes: Vec<(usize, Option<Fate>)>,
    /// Each with the number of changes before it.
    savepoints: Vec<(String, usize)>,
}

impl Fates {
    /// Notes a statement that has succeeded, and whose result has this place.
    pub fn note(&mut self, statement: &Statement, result: usize) {
        let find = |name| self.savepoints.iter().rposition(|(own, _)| own == name);
        match statement {
            Statement::Savepoint(name) => self.savepoints.push((name.clone(), self.changes.len())),
            Statement::Release(name) => self.savepoints.truncate(find(name).unwrap_or(usize::MAX)),
            Statement::RollbackTo(name) => {
                let Some(at) = find(name) else { return };
                self.savepoints.truncate(at + 1);
                self.decide(self.savepoints[at].1, Fate::Undone);
            }
            Statement::Rollback => self.end_transaction(Fate::Undone),
            Statement::Commit => self.end_transaction(Fate::Saved),
            _ if statement.is_change() => self.changes.push((result, None)),
            _ => {}
        }
    }

    pub fn end_transaction(&mut self, fate: Fate) {
        self.savepoints.clear();
        self.decide(0, fate);
    }

    fn decide(&mut self, from: usize, fate: Fate) {
        for (_, own) in &mut self.changes[from..] {
            own.get_or_insert(fate);
        }
    }

    pub fn by_result(self) -> impl Iterator<Item = (usize, Option<Fate>)> {
        self.changes.into_iter()
    }
}
