//! Whole statements: EXPLAIN, INSERT, UPDATE, DELETE and CREATE TABLE.

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::*;
use tidemark_base::{Error, Result};

use super::from::{alone, table};
use super::lexer::Token;
use super::operator::Precedence;
use super::{Parser, Rule};
use crate::refusal;

impl Parser<'_> {
    pub(super) fn statements(&mut self) -> Result<Vec<Statement>> {
        let mut statements = Vec::new();
        loop {
            if !matches!(self.token, Token::End | Token::Symbol(b';')) {
                statements.push(self.nested(Self::statement)?);
            }
            if !self.symbol(b';') {
                return Ok(statements);
            }
        }
    }

    fn statement(&mut self) -> Result<Statement> {
        let kinds: [(_, Rule<Self, Statement>); 6] = [
            ("insert into", Self::insert),
            ("update", Self::update),
            ("delete from", Self::delete),
            ("merge into", Self::merge),
            ("explain", Self::explain),
            ("create table", Self::create_table),
        ];
        self.refuse("execute", "EXECUTE")?;
        match self.choice(kinds) {
            Some(rest) => rest(self),
            None => self.query().map(Statement::Query),
        }
    }

    fn explain(&mut self) -> Result<Statement> {
        let has_options = self.is(b'(') && !self.ahead().is_query() && !self.ahead().is(b'(');
        let option = |parser: &mut Self| {
            let name = parser.label()?;
            let arg = match parser.token {
                Token::Symbol(b',' | b')') => None,
                Token::Number(_) => Some(Ident::new(parser.number()?)),
                _ if parser.is_string() => Some(Ident::new(parser.string()?)),
                _ => Some(parser.label()?),
            };
            Ok(UtilityOption { name, arg: arg.map(Expr::Identifier) })
        };
        let options = has_options.then(|| self.group(option)).transpose()?;
        let analyze = self.words("analyze") || self.words("analyse");
        let verbose = self.words("verbose");
        if let Some(verb) = self.among(&["copy", "create", "declare", "merge", "refresh"]) {
            return Err(Error::unsupported(format!("EXPLAIN of {}", verb.to_uppercase())));
        }
        Ok(Statement::Explain {
            describe_alias: DescribeAlias::Explain,
            analyze,
            verbose,
            query_plan: false,
            estimate: false,
            statement: self.nested(Self::statement)?.into(),
            format: None,
            options,
        })
    }

    fn insert(&mut self) -> Result<Statement> {
        let table = TableObject::TableName(self.qualified_name()?);
        let alias = self.clause("as", Self::name)?;
        let has_columns = self.is(b'(') && !self.ahead().is_query() && !self.ahead().is(b'(');
        let columns = if has_columns { self.group(Self::target_column)? } else { Vec::new() };
        // No column makes its own values, so there are none to override.
        self.choice([("overriding system value", ()), ("overriding user value", ())]);
        let has_source = has_columns || !self.words("default values");
        Ok(Statement::Insert(Insert {
            insert_token: AttachedToken::empty(),
            optimizer_hints: Vec::new(),
            or: None,
            ignore: false,
            into: true,
            table,
            table_alias: alias.map(|alias| TableAliasWithoutColumns { explicit: true, alias }),
            columns,
            overwrite: false,
            source: has_source.then(|| self.query()).transpose()?,
            assignments: Vec::new(),
            partitioned: None,
            after_columns: Vec::new(),
            has_table_keyword: false,
            on: self.clause("on conflict", Self::on_conflict)?.map(OnInsert::OnConflict),
            returning: self.returning()?,
            output: None,
            replace_into: false,
            priority: None,
            insert_alias: None,
            settings: None,
            format_clause: None,
            multi_table_insert_type: None,
            multi_table_into_clauses: Vec::new(),
            multi_table_when_clauses: Vec::new(),
            multi_table_else_clause: None,
        }))
    }

    pub(super) fn target_column(&mut self) -> Result<ObjectName> {
        let name = self.name()?;
        match self.is(b'.') || self.is(b'[') {
            true => Err(Error::unsupported("an assignment to a field or an element")),
            false => Ok(vec![name].into()),
        }
    }

    fn on_conflict(&mut self) -> Result<OnConflict> {
        let column = |parser: &mut Self| match parser.expr()? {
            Expr::Identifier(name) if parser.is(b',') || parser.is(b')') => Ok(name),
            _ => Err(Error::unsupported("ON CONFLICT of anything but columns")),
        };
        let conflict_target = match self.is(b'(') {
            true => Some(ConflictTarget::Columns(self.group(column)?)),
            false => self
                .clause("on constraint", Self::qualified_name)?
                .map(ConflictTarget::OnConstraint),
        };
        self.refuse("where", "ON CONFLICT of a partial index")?;
        if self.words("do nothing") {
            return Ok(OnConflict { conflict_target, action: OnConflictAction::DoNothing });
        }
        self.expect_words("do update")?;
        let update = DoUpdate { assignments: self.assignments()?, selection: self.condition()? };
        Ok(OnConflict { conflict_target, action: OnConflictAction::DoUpdate(update) })
    }

    pub(super) fn assignments(&mut self) -> Result<Vec<Assignment>> {
        self.expect_words("set")?;
        self.list(|parser| {
            let target = match parser.is(b'(') {
                true => AssignmentTarget::Tuple(parser.group(Self::target_column)?),
                false => AssignmentTarget::ColumnName(parser.target_column()?),
            };
            parser.expect(Token::Operator("="))?;
            Ok(Assignment { target, value: parser.expr()? })
        })
    }

    fn condition(&mut self) -> Result<Option<Expr>> {
        self.refuse("where current of", "WHERE CURRENT OF")?;
        self.clause("where", Self::expr)
    }

    fn returning(&mut self) -> Result<Option<Vec<SelectItem>>> {
        self.clause("returning", |parser| parser.list(Self::select_item))
    }

    pub(super) fn target_table(&mut self) -> Result<TableWithJoins> {
        let name = self.relation()?;
        let has_alias = self.words("as") || self.is_name() && !self.is_word("set");
        let alias = has_alias.then(|| self.name()).transpose()?;
        let alias =
            alias.map(|name| TableAlias { explicit: true, name, columns: vec![], at: None });
        Ok(alone(table(name, alias)))
    }

    fn update(&mut self) -> Result<Statement> {
        Ok(Statement::Update(Update {
            update_token: AttachedToken::empty(),
            optimizer_hints: Vec::new(),
            table: self.target_table()?,
            assignments: self.assignments()?,
            from: self
                .clause("from", |parser| parser.list(Self::joined_table))?
                .map(UpdateTableFromKind::AfterSet),
            selection: self.condition()?,
            returning: self.returning()?,
            output: None,
            or: None,
            order_by: Vec::new(),
            limit: None,
        }))
    }

    fn delete(&mut self) -> Result<Statement> {
        Ok(Statement::Delete(Delete {
            delete_token: AttachedToken::empty(),
            optimizer_hints: Vec::new(),
            tables: Vec::new(),
            from: FromTable::WithFromKeyword(vec![self.target_table()?]),
            using: self.clause("using", |parser| parser.list(Self::joined_table))?,
            selection: self.condition()?,
            returning: self.returning()?,
            output: None,
            order_by: Vec::new(),
            limit: None,
        }))
    }

    fn create_table(&mut self) -> Result<Statement> {
        let name = self.qualified_name()?;
        let (mut columns, mut constraints) = (Vec::new(), Vec::new());
        let mut element = |parser: &mut Self| {
            parser.refuse("like", "CREATE TABLE with LIKE")?;
            let is_exclusion = parser.is_word("exclude")
                && (parser.ahead().is(b'(') || parser.ahead().is_word("using"));
            if parser.is_name() && !is_exclusion {
                columns.push(parser.column()?);
            } else {
                constraints.push(parser.table_constraint()?);
            }
            Ok(())
        };
        self.enclosed(|it| if it.is(b')') { Ok(Vec::new()) } else { it.list(&mut element) })?;
        let option = |parser: &mut Self| {
            let key = parser.label()?;
            parser.expect(Token::Operator("="))?;
            Ok(SqlOption::KeyValue { key, value: parser.expr()? })
        };
        let options = self.clause("with", |parser| parser.group(option))?;
        let table = CreateTableBuilder::new(name).columns(columns).constraints(constraints);
        let options = options.map_or(CreateTableOptions::None, CreateTableOptions::With);
        Ok(table.table_options(options).build().into())
    }

    fn column(&mut self) -> Result<ColumnDef> {
        let (name, data_type, mut options) = (self.name()?, self.data_type()?, Vec::new());
        while !self.is(b',') && !self.is(b')') {
            let name = self.clause("constraint", Self::name)?;
            let option = match () {
                () if self.words("null") => ColumnOption::Null,
                () if self.words("not null") => ColumnOption::NotNull,
                () if self.words("primary key") => ColumnOption::PrimaryKey(primary_key(vec![])),
                () if self.words("default") => {
                    ColumnOption::Default(self.expr_above(Precedence::Pattern)?)
                }
                () => return Err(self.other_constraint("column")),
            };
            options.push(ColumnOptionDef { name, option });
        }
        Ok(ColumnDef { name, data_type, options })
    }

    fn table_constraint(&mut self) -> Result<TableConstraint> {
        let name = self.clause("constraint", Self::name)?;
        self.refuse("primary key using", "PRIMARY KEY USING INDEX")?;
        match self.clause("primary key", |parser| parser.group(Self::name))? {
            Some(columns) if self.is(b',') || self.is(b')') => {
                Ok(PrimaryKeyConstraint { name, ..primary_key(columns) }.into())
            }
            _ => Err(self.other_constraint("table")),
        }
    }

    fn other_constraint(&self, of: &str) -> Error {
        const OTHERS: &[&str] = &[
            "check",
            "collate",
            "compression",
            "deferrable",
            "exclude",
            "foreign",
            "generated",
            "include",
            "initially",
            "not",
            "references",
            "storage",
            "unique",
            "using",
            "with",
        ];
        self.among(OTHERS).map_or(self.unexpected(), |word| {
            let advice = "there are NOT NULL, PRIMARY KEY, DEFAULT and CHECK";
            refusal(format!("the {of} constraint {}", word.to_uppercase()), advice)
        })
    }
}

fn primary_key(columns: Vec<Ident>) -> PrimaryKeyConstraint {
    PrimaryKeyConstraint {
        name: None,
        index_name: None,
        index_type: None,
        columns: columns.into_iter().map(IndexColumn::from).collect(),
        index_options: Vec::new(),
        characteristics: None,
    }
}
