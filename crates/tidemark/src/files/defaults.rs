//! What a table's defaults give the rows that leave their columns out.

use tokio_postgres::Client;

use super::explain;
use super::table::Column;

/// Notes the value of each constant default. The server writes those out, so any other may change.
pub async fn evaluate(columns: &mut [Column], client: &Client) -> anyhow::Result<()> {
    for column in columns {
        let Some(default) = column.default.as_ref().filter(|it| is_literal(it)) else { continue };
        let of = column.data_type.map_or("text".into(), |of| of.to_string());
        let sql = format!("SELECT CAST({default} AS {of})::text");
        column.default_value = match client.query_typed(&sql, &[]).await {
            Ok(rows) => rows.first().and_then(|row| row.get(0)),
            // Only a row that needs it must fail.
            Err(error) if error.code().is_some_and(|it| it.code().starts_with("22")) => None,
            Err(error) => return Err(explain(error)),
        };
    }
    Ok(())
}

fn is_literal(sql: &str) -> bool {
    let outside_quotes: String = sql.to_lowercase().split('\'').step_by(2).collect();
    let (value, cast) = outside_quotes.split_once("::").unwrap_or((&outside_quotes, ""));
    (["", "true", "false", "current_user"].contains(&value) || value.parse::<f64>().is_ok())
        && cast.chars().all(|it| it.is_alphanumeric() || " (),[]".contains(it))
}
