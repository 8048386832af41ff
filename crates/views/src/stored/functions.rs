//! How a stored graph names functions. A name is stored only if it finds the very same function.

use std::sync::Arc;

use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::{ScalarUDF, WindowFunctionDefinition};
use serde::{Deserialize, Serialize};
use tidemark_base::{Error, Result};

use crate::deferred::Raise;
use crate::only_row::OnlyRow;

#[derive(Serialize, Deserialize)]
pub(super) enum StoredFunction {
    Own(tidemark_sql::Function),
    DataFusion(String),
    Raise,
    OnlyRow { instance: usize },
}

/// An aggregate or window function.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredSetFunction {
    name: String,
    /// Some names are DataFusion's as well as ours.
    is_own: bool,
    is_aggregate: bool,
    is_recomputed: bool,
}

fn missing(name: &str) -> Error {
    Error::unsupported(format!("the function {name} of a stored view"))
}

fn unnamed(name: &str) -> Error {
    Error::internal(format!("the function {name} has no stored form"))
}

impl StoredFunction {
    pub fn of(function: &Arc<ScalarUDF>) -> Result<Self> {
        let stored = match tidemark_sql::Function::from_udf(function) {
            Some(own) => Self::Own(own),
            None if function.inner().downcast_ref::<Raise>().is_some() => Self::Raise,
            None => Self::DataFusion(function.name().into()),
        };
        let is_found = stored.find().is_ok_and(|found| found == *function);
        is_found.then_some(stored).ok_or_else(|| unnamed(function.name()))
    }

    pub fn find(&self) -> Result<Arc<ScalarUDF>> {
        match self {
            Self::Own(function) => Ok(function.into_udf()),
            Self::DataFusion(name) => {
                let mut all = SessionStateDefaults::default_scalar_functions().into_iter();
                all.find(|function| function.name() == name).ok_or_else(|| missing(name))
            }
            Self::Raise => Ok(Raise::function()),
            Self::OnlyRow { instance } => Ok(OnlyRow::function(*instance)),
        }
    }
}

impl StoredSetFunction {
    pub fn of(function: &WindowFunctionDefinition) -> Result<Self> {
        let (is_aggregate, is_recomputed) = match function {
            WindowFunctionDefinition::AggregateUDF(it) => (true, tidemark_sql::is_recomputed(it)),
            WindowFunctionDefinition::WindowUDF(_) => (false, false),
        };
        let name = function.name();
        let stored = |is_own| Self { name: name.into(), is_own, is_aggregate, is_recomputed };
        let is_found = |stored: &Self| stored.find().is_ok_and(|found| found == *function);
        [true, false].map(stored).into_iter().find(is_found).ok_or_else(|| unnamed(name))
    }

    pub fn find(&self) -> Result<WindowFunctionDefinition> {
        let name = self.name.as_str();
        let found = if self.is_aggregate {
            let all = match self.is_own {
                true => [tidemark_sql::extreme(name), tidemark_sql::ordered_set(name)]
                    .into_iter()
                    .flatten()
                    .chain([tidemark_sql::percentile_cont()])
                    .chain(tidemark_sql::exact_aggregates())
                    .collect(),
                false => SessionStateDefaults::default_aggregate_functions(),
            };
            let found = all.into_iter().find(|function| function.name() == name);
            found
                .map(|it| if self.is_recomputed { tidemark_sql::recomputed(it) } else { it }.into())
        } else if self.is_own {
            tidemark_sql::ranking(name).map(Into::into)
        } else {
            let mut all = SessionStateDefaults::default_window_functions().into_iter();
            all.find(|function| function.name() == name).map(Into::into)
        };
        found.ok_or_else(|| missing(name))
    }
}
