//! What random statements do with JSON, arrays, uuids and calendars.
//!
//! The templates are those of [`Grammar::fill`]. No text is made of `Figures` or `Numerics`, since
//! either of `1.5` and `1.50` may stand for both.

use super::grammar::Type::{self, *};
use super::grammar::{Grammar, names};

/// With the plain types that lead to the others.
pub const TYPES: [Type; 21] = [
    Int, Int, Int, Int, Numeric, Float, Text, Text, Bool, Time, Uuid, Jsonb, Jsonb, Figures, Ints,
    Ints, Texts, Numerics, Clock, Day, Bound,
];

fn expressions(data_type: Type) -> &'static [&'static str] {
    match data_type {
        Int => &[
            "cardinality({N})",
            "array_length({S}, 1)",
            "({I})[{i} % 4]",
            "array_position({S}, {s})",
            "array_position({N}, {n})",
            "jsonb_array_length('[]' || {j})",
            "to_jsonb({i})::bigint",
            "extract(hour FROM {c})::int",
        ],
        Numeric => &["({N})[#]", "to_jsonb({n})::numeric", "extract(epoch FROM {c})"],
        Text => &[
            "({S})[#]",
            "array_to_string({S}, {s})",
            "array_to_string({I}, ',', {s})",
            "{j} ->> ({s})",
            "{j} ->> ({i} % 3)::int",
            r"{j} \#>> ({S})",
            "jsonb_typeof({j})",
            "concat({j}, {u}, {S})",
            "concat({I}, {c}, {d}, {e})",
            "json_build_object('a', {j}, #, {S}, 'a', {e})::text",
            "json_build_array({s}, {u}, {c}, {d}) ->> #",
            "(to_json({j}) -> 'a')::text",
        ],
        Bool => &[
            "{j} @> {j}",
            "{J} <@ {J}",
            r"{j} \? {s}",
            r"{j} \?| {S}",
            r"{j} \?\& {S}",
            "{I} @> {I}",
            "{N} <@ {N}",
            r"{S} \&\& {S}",
            "{i} ~ ANY (({I})::int[])",
            "{s} ~ ALL (({S})::text[])",
            "{n} = ANY (({N})::numeric[])",
            "isfinite({e})",
            "{t} ~ {e}",
            "{d} ~ {e}",
        ],
        Time => &[
            "({t} + interval '0.#5 s')::timestamptz(1)",
            "(({t}) AT TIME ZONE {z})::timestamp(0) AT TIME ZONE {z}",
            "date_trunc('day', {t}, {z})",
            "(({t})::date + {c})::timestamptz",
            "least(greatest({e}, '2024-01-31'), '2024-12-31')",
        ],
        Interval => &["({c} - {c}) / 2"],
        Uuid => &["md5({s})::uuid", "upper(({u})::text)::uuid"],
        Jsonb => &[
            "{j} -> ({s})",
            "{j} -> ({i} % 3)::int",
            "({j})['ab'][# - 2]",
            r"{j} \#> ({S})",
            "{j} || {j}",
            "('[]' || {j}) - ({i} % 3)::int",
            "(jsonb_build_object() || {j}) - {s}",
            "(jsonb_build_object() || {j}) - {S}",
            r"jsonb_build_object('a', {j}) \#- ARRAY['a', '-#']",
            "jsonb_set(jsonb_build_object('a', {j}), ARRAY['a', '#'], {j}, {b})",
            "jsonb_strip_nulls({j})",
            "jsonb_build_object(coalesce({s}, 'a'), {i}, 'a', {I})",
            "jsonb_build_array({s}, {b}, {u})",
            "jsonb_build_array({c}, {d}, {e})",
            "to_jsonb({i})",
            "to_jsonb({S})",
        ],
        Figures => &[
            "to_jsonb({n})",
            "to_jsonb({N})",
            "jsonb_build_object('a', {n})",
            "{J} -> 0",
            "{J} || {J}",
        ],
        Ints => &[
            "ARRAY[{i}, {i}]::int[]",
            "{I} || {I}",
            "{I} || ({i})::int",
            "({I})[{i} % 3:#]",
            "array_remove({I}, ({i})::int)",
        ],
        Texts => &[
            "ARRAY[{s}]",
            "array_prepend({s}, {S})",
            "({S})[#:]",
            "({I})::text[]",
            "(({S})::text)::text[]",
            "string_to_array({s}, {s})",
        ],
        Numerics => &["ARRAY[{n}]", "{N} || {n}", "({I})::numeric[]", "array_remove({N}, {n})"],
        Clock => &["({t})::time", "{c} + {v}", "{c} - interval '#.5 s'", "({c})::time(0)"],
        Day => &[
            "({e})::date",
            "{d} + #",
            "to_date('2024-03-' || abs({i} % 3) + 29, 'YYYY-MM-DD')",
            "to_date(to_char({t}, 'DD Mon YYYY'), 'DD Mon YYYY')",
        ],
        Bound => &[
            "{t}",
            "({d})::timestamptz",
            "{e} + {v}",
            "{e} - interval '1 month'",
            "date_trunc('month', {e})",
            "({e})::timestamp(0) AT TIME ZONE {z}",
        ],
        Float | Real | Zone => &["{x}"],
    }
}

impl Grammar {
    pub fn payload(&mut self, data_type: Type, depth: u8) -> String {
        let element = self.pick(&[Float, Text, Bool, Interval, Uuid, Jsonb, Figures, Clock, Bound]);
        let (templates, own): (&[&str], _) = match data_type {
            Bool if self.one_in(5) => {
                (&["ARRAY[{x}, {x}] ~ ARRAY[{x}]", "{x} ~ ANY (ARRAY[{x}] || {x})"], element)
            }
            _ if data_type.element().is_none() && self.one_in(8) => {
                (&["(ARRAY[{x}, {x}])[{i} % 3]"], data_type)
            }
            _ => (expressions(data_type), data_type),
        };
        format!("({})", self.fill(templates, own, depth))
    }

    /// An aggregate of `{}` that gathers its values to give a type, and the type of those.
    pub fn gathering(&mut self, data_type: Type) -> (&'static str, Type) {
        let arrays = ["array_agg({} ORDER BY {} DESC)[]", "array_agg(DISTINCT {})[]"];
        let documents = [
            "jsonb_agg({} ORDER BY {})[]",
            "jsonb_agg(DISTINCT {})[]",
            "jsonb_object_agg(length(concat({})), {} ORDER BY {})[]",
        ];
        let shown = self.pick(&[Int, Text, Bool, Uuid, Jsonb, Clock, Bound]);
        match (data_type, data_type.element()) {
            (_, Some(element)) => (self.pick(&arrays), element),
            (Jsonb, _) => (self.pick(&documents), shown),
            (Figures, _) => self.pick(&[(documents[0], Numerics), (documents[1], Numeric)]),
            (Text, _) => ("(json_agg({} ORDER BY {})[])::text", shown),
            _ => ("(array_agg({} ORDER BY {})[])[2]", data_type),
        }
    }

    /// A function in FROM, and its columns. The first is an integer.
    pub fn expansion(&mut self, alias: &str) -> (String, Vec<Type>) {
        let calls: [(&str, &[Type]); 13] = [
            ("unnest({I})", &[Int]),
            ("unnest({N})", &[Numeric]),
            ("unnest({S}, {I})", &[Text, Int]),
            ("unnest(ARRAY[{u}, {u}], ARRAY[{j}])", &[Uuid, Jsonb]),
            ("generate_subscripts({S}, 1)", &[Int]),
            ("jsonb_array_elements('[]' || {j})", &[Jsonb]),
            ("jsonb_array_elements('[]' || {J})", &[Figures]),
            ("json_array_elements_text(('[]' || {j})::json)", &[Text]),
            ("jsonb_each(CASE jsonb_typeof($j) WHEN 'object' THEN $j END)", &[Text, Jsonb]),
            ("generate_series({i} % 3, {i} % 5)", &[Int]),
            ("generate_series($t - interval '# days', $t + {v} / 9999, '1 day')", &[Time]),
            ("generate_series($t, $t - interval '#0 days', '-1 month')", &[Time]),
            ("generate_series(date_trunc('day', $t, {z}), $t, '#1 hours')", &[Time]),
        ];
        let (call, types) = self.pick(&calls);
        let [call, time, document] = [call, "{t}", "{j}"].map(|it| self.fill(&[it], Int, 1));
        let call = call.replace("$t", &time).replace("$j", &document);
        let names = names(types.len() + 1).replacen("c0, ", "", 1);
        (format!("{call} WITH ORDINALITY {alias} ({names}, c0)"), [&[Int], types].concat())
    }
}
