//! Shifts of integers. The count is taken modulo the width of the type, or 32 for a `smallint`, as
//! it is by PostgreSQL on x86 and ARM.

use arrow::array::ArrayRef;
use arrow::datatypes::{Int16Type, Int32Type, Int64Type};
use tidemark_base::Result;
use tidemark_catalog::ColumnType;

use super::{Args, finish};

pub(super) fn shift(args: &Args, left: bool, returns: ColumnType) -> Result<ArrayRef> {
    let wide = |x: i64, by: i32, width: i32| match left {
        true => x << (by & (width - 1)),
        false => x >> (by & (width - 1)),
    };
    match returns {
        ColumnType::SmallInt => {
            args.zip(|x: i16, by| Ok(wide(x.into(), by, 32) as i16)).map(finish::<Int16Type>)
        }
        ColumnType::Int => {
            args.zip(|x: i32, by| Ok(wide(x.into(), by, 32) as i32)).map(finish::<Int32Type>)
        }
        _ => args.zip(|x, by| Ok(wide(x, by, 64))).map(finish::<Int64Type>),
    }
}
