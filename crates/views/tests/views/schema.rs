//! Tables and views from SQL text.

use tidemark_catalog::{Column, Kind, Relation};
use tidemark_sql::sqlparser::ast::{ColumnOption, Statement};
use tidemark_sql::without_digits;

pub const HALVARD_TABLES: &str = include_str!("../../../bench/halvard/schema.sql");
pub const HALVARD_VIEWS: &str = include_str!("../../../bench/halvard/views.sql");

/// The tables of a script. It understands NOT NULL, a column's PRIMARY KEY, and `shard_by`.
pub fn tables(script: &str) -> Vec<Relation> {
    let table = |statement: Statement| {
        let Statement::CreateTable(table) = statement else { panic!("{statement} makes no table") };
        let (mut columns, mut primary_key) = (Vec::new(), Vec::new());
        for column in &table.columns {
            let mut options = column.options.iter().map(|option| &option.option);
            if options.any(|option| matches!(option, ColumnOption::PrimaryKey(_))) {
                primary_key.push(columns.len());
            }
            let data_type =
                tidemark_sql::column_type(&without_digits(&column.data_type).0).unwrap();
            columns.push(Column::new(&column.name.value, data_type, column.options.is_empty()));
        }
        let options = table.table_options.to_string();
        let shard_by =
            columns.iter().position(|c| options.contains(&format!("shard_by = '{}'", c.name)));
        let kind = if primary_key.is_empty() {
            Kind::Stream { shard_by }
        } else {
            Kind::Keyed { primary_key }
        };
        Relation::new(table.name.to_string(), columns, kind)
    };
    tidemark_sql::parse(script).unwrap().into_iter().map(table).collect()
}

/// The name and query of each CREATE MATERIALIZED VIEW of a script.
pub fn views(script: &str) -> Vec<(&str, &str)> {
    let definitions = script.split("CREATE MATERIALIZED VIEW ").skip(1);
    let definitions = definitions.map(|rest| rest.split_once(';').unwrap().0);
    definitions.map(|definition| definition.split_once(" AS").unwrap()).collect()
}
