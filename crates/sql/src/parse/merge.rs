//! MERGE.

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::*;
use tidemark_base::Result;

use super::Parser;

impl Parser<'_> {
    pub(super) fn merge(&mut self) -> Result<Statement> {
        let table = self.target_table()?.relation;
        self.expect_words("using")?;
        let source = match self.joined_table()? {
            tables if tables.joins.is_empty() => tables.relation,
            tables => TableFactor::NestedJoin { table_with_joins: tables.into(), alias: None },
        };
        self.expect_words("on")?;
        let (on, mut clauses) = (self.expr()?.into(), Vec::new());
        while clauses.is_empty() || self.is_word("when") {
            clauses.push(self.merge_clause()?);
        }
        self.refuse("returning", "RETURNING in MERGE")?;
        Ok(Statement::Merge(Merge {
            merge_token: AttachedToken::empty(),
            optimizer_hints: Vec::new(),
            into: true,
            table,
            source,
            on,
            clauses,
            output: None,
        }))
    }

    /// The tree has no DO NOTHING, so an UPDATE of no column says that.
    fn merge_clause(&mut self) -> Result<MergeClause> {
        self.expect_words("when")?;
        let is_matched = !self.words("not");
        self.expect_words("matched")?;
        self.refuse("by", "NOT MATCHED BY SOURCE or BY TARGET")?;
        let predicate = self.clause("and", Self::expr)?;
        self.expect_words("then")?;
        let update = |assignments| {
            MergeAction::Update(MergeUpdateExpr {
                update_token: AttachedToken::empty(),
                assignments,
                update_predicate: None,
                delete_predicate: None,
            })
        };
        let action = match is_matched {
            _ if self.words("do nothing") => update(Vec::new()),
            true if self.words("update") => update(self.assignments()?),
            true if self.words("delete") => {
                MergeAction::Delete { delete_token: AttachedToken::empty() }
            }
            false if self.words("insert") => MergeAction::Insert(self.merge_insert()?),
            _ => return Err(self.unexpected()),
        };
        let clause_kind =
            if is_matched { MergeClauseKind::Matched } else { MergeClauseKind::NotMatched };
        Ok(MergeClause { when_token: AttachedToken::empty(), clause_kind, predicate, action })
    }

    /// DEFAULT VALUES is a row of no values.
    fn merge_insert(&mut self) -> Result<MergeInsertExpr> {
        let (columns, mut row) = (self.optional_group(Self::target_column)?, Vec::new());
        if !columns.is_empty() || !self.words("default values") {
            self.expect_words("values")?;
            row = self.group(Self::expr)?;
        }
        let (opening_token, closing_token) = (AttachedToken::empty(), AttachedToken::empty());
        let rows = vec![Parens { opening_token, content: row, closing_token }];
        Ok(MergeInsertExpr {
            insert_token: AttachedToken::empty(),
            columns,
            kind_token: AttachedToken::empty(),
            kind: MergeInsertKind::Values(Values {
                explicit_row: false,
                value_keyword: false,
                rows,
            }),
            insert_predicate: None,
        })
    }
}
