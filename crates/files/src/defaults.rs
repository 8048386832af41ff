//! What a table's defaults give the rows that leave their columns out.

use std::time::{Duration, Instant};

use tokio_postgres::Client;

use super::explain;
use super::table::Column;

/// How long `now()` may take to move.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(20);

/// Notes the value of each default that gives the same one in two epochs.
pub async fn evaluate(columns: &mut [Column], client: &Client) -> anyhow::Result<()> {
    let text_of = async |sql: &str| {
        match client.query_typed(&format!("SELECT ({sql})::text"), &[]).await {
            Ok(rows) => Ok(rows.first().and_then(|row| row.get::<_, Option<String>>(0))),
            // Only a row that needs it must fail.
            Err(error) if error.code().is_some_and(|it| it.code().starts_with("22")) => Ok(None),
            Err(error) => Err(explain(error)),
        }
    };
    let mut unsure = Vec::new();
    for column in columns {
        let Some(default) = &column.default else { continue };
        // With fewer digits, a time would only seem to stand still.
        let of = column.data_type.map_or("text".into(), |of| of.to_string());
        let (sql, is_sure) = (format!("CAST({default} AS {of})"), is_literal(default));
        column.default_value = text_of(&sql).await?;
        unsure.extend((!is_sure).then_some((column, sql)));
    }
    if !unsure.is_empty() {
        let (first, began) = (text_of("now()").await?, Instant::now());
        while text_of("now()").await? == first {
            anyhow::ensure!(began.elapsed() < PATIENCE, "the cluster's time stands still");
            tokio::time::sleep(PAUSE).await;
        }
    }
    for (column, sql) in unsure {
        let again = text_of(&sql).await?;
        column.default_value.take_if(|first| Some(&*first) != again.as_ref());
    }
    Ok(())
}

pub fn is_literal(sql: &str) -> bool {
    let value = sql.to_lowercase();
    let outside_quotes: String = value.split('\'').step_by(2).collect();
    ["", "true", "false"].contains(&outside_quotes.as_str()) || value.parse::<f64>().is_ok()
}
