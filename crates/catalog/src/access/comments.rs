//! `COMMENT ON`. A relation's comments are kept with its grants, and so pass to a view's replacement.

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Result};

use super::Access;
use super::change::Edit;
use crate::Relation;

/// Of a schema, or of a relation and all its columns.
const MAX_COMMENT_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Commented {
    Schema(String),
    /// A relation, or a column of it.
    Relation(String, Option<String>),
}

impl Access {
    /// Each with its column's `attnum`, or with 0 for the relation's own.
    pub fn comments_on<'a>(
        &'a self,
        relation: &'a Relation,
    ) -> impl Iterator<Item = (i32, &'a str)> {
        let all = self.grants.get(&relation.name).into_iter().flat_map(|it| &it.comments);
        let exists = |at: i32| at == 0 || relation.has_attnum(at);
        all.filter(move |(at, _)| exists(**at)).map(|(at, text)| (*at, &**text))
    }
}

impl Edit<'_> {
    /// An empty text is no comment.
    pub(super) fn comment(&mut self, on: Commented, text: &str) -> Result<()> {
        let bytes = match on {
            Commented::Schema(name) => {
                self.own_schema(&name)?.comment = (!text.is_empty()).then(|| text.into());
                text.len()
            }
            Commented::Relation(name, column) => {
                let relation = self.catalog.find_even_pending(&name)?;
                self.rights.check_owner(relation)?;
                let at = column.map_or(Ok(0), |column| relation.attnum_of(&column))?;
                let Some(grants) = self.access.grants.get_mut(&name) else { return Ok(()) };
                grants.comments.insert(at, text.into());
                grants.comments.retain(|_, text| !text.is_empty());
                grants.comments.values().map(|text| text.len()).sum()
            }
        };
        let limit = || format!("the comments on one object have at most {MAX_COMMENT_BYTES} bytes");
        (bytes <= MAX_COMMENT_BYTES)
            .then_some(())
            .ok_or_else(|| Code::LIMIT_EXCEEDED.error(limit()))
    }
}
