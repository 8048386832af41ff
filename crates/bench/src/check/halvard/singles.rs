//! The 50 views that belong to no family, in the sections of `views.sql`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hashbrown::{HashMap, HashSet};

use super::model::{EVER, Grain, Group, Grouping, Key, Latest, Newest, Traits};
use super::pooled::Pooled;
use super::tally::Measure::{self, *};
use super::tally::{PER_HERTZ, PER_KW, PER_VOLT, Stat, Tally};
use crate::check::expected::{Cell, Expected, NULL, count, exact, text, time};
use crate::clock::{self, DAY, HOUR, MINUTE, Micros, QUARTER, SECOND};
use crate::workload::halvard::{
    DISTRICTS, Kind, Reading, State, Substation, area_name, area_of, district_name,
};

type Rows = Vec<Expected>;

/// `None` if the view is none of these.
pub fn view(model: &Pooled, name: &str, now: Micros) -> Option<Rows> {
    distinct_counts(model, name)
        .or_else(|| latest_and_top(model, name))
        .or_else(|| alarms(model, name))
        .or_else(|| events(model, name))
        .or_else(|| sliding(model, name, now))
        .or_else(|| over_keyed_tables(model, name))
        .or_else(|| over_latest(model, name))
        .or_else(|| over_load(model, name))
}

/// The views by substation that rest on tallies or rare readings. The first share has all latest
/// values, so views over those are not among them.
pub fn is_by_substation(name: &str) -> bool {
    let is_of_many =
        ["alarm_district_", "alarm_area_", "alarm_phase_"].map(|p| name.starts_with(p));
    let others = [
        "recent_faults",
        "substation_deepest_sags",
        "substation_last_faults",
        "unattended_faults",
        "voltage_alarms",
    ];
    let is_alarm = name.starts_with("alarm_") && !is_of_many.contains(&true);
    is_alarm || name.starts_with("event_") || others.contains(&name)
}

fn rows(rows: impl IntoIterator<Item: Into<Expected>>) -> Rows {
    rows.into_iter().map(Into::into).collect()
}

fn volts(decivolts: i32) -> f64 {
    f64::from(decivolts) / PER_VOLT
}

/// The sum of the weights for each group, where it is at least `least`.
fn counts(
    model: &Pooled,
    grouping: Grouping,
    weights: impl Iterator<Item = (Group, i64)>,
    least: i64,
) -> Rows {
    let counts = model.count(weights).filter(|(_, n)| *n >= least);
    rows(counts.map(|(group, n)| grouping.row(&group, [count(n)])))
}

/// The rare readings that pass the test, counted by group.
fn rare_counts(
    model: &Pooled,
    grouping: Grouping,
    least: i64,
    test: impl Fn(&Reading) -> bool,
) -> Rows {
    let passed = model.rare().filter(|row| test(row));
    counts(model, grouping, passed.map(|row| (grouping.group(&model.traits_of(row)), 1)), least)
}

fn distinct_counts(model: &Pooled, name: &str) -> Option<Rows> {
    let distinct = |grouping: Grouping, members: &mut dyn Iterator<Item = (Traits, i32)>| {
        let pairs: HashSet<_> = members.map(|(traits, id)| (grouping.group(&traits), id)).collect();
        counts(model, grouping, pairs.into_iter().map(|(group, _)| (group, 1)), 1)
    };
    let substations = |grouping, test: &dyn Fn(&Traits, &Tally) -> bool| {
        let passed = model.tallies(Grain::Substation).filter(|(traits, tally)| test(traits, tally));
        distinct(grouping, &mut passed.map(|(traits, _)| (*traits, traits.substation)))
    };
    let rarely = |grouping, test: fn(&&Reading) -> bool| {
        let passed = model.rare().filter(test);
        distinct(grouping, &mut passed.map(|row| (model.traits_of(row), row.substation)))
    };
    Some(match name {
        "reporting_substations" => substations(Grouping(MINUTE, &[]), &|_, _| true),
        "sagging_substations" => rarely(Grouping(QUARTER, &[Key::Phase]), |r| r.voltage() < 216.0),
        "faulty_substations" => rarely(Grouping(HOUR, &[]), |r| r.quality == 3),
        "exporting_substations" => {
            substations(Grouping(DAY, &[]), &|_, tally| tally.get(ExportedPower).n > 0)
        }
        "district_reporting_substations" => {
            substations(Grouping(QUARTER, &[Key::District]), &|_, _| true)
        }
        "kind_overloaded_substations" => {
            substations(Grouping(HOUR, &[Key::Kind]), &|traits, tally| {
                let capacity_kw = model.grid.substation(traits.substation).capacity_kw;
                f64::from(tally.get(Power).max) / PER_KW > capacity_kw / 12.0
            })
        }
        "area_estimating_substations" => {
            substations(Grouping(HOUR, &[Key::Area]), &|_, tally| tally.get(EstimatedPower).n > 0)
        }
        "live_feeders" => {
            let feeders = model.tallies(Grain::Feeder);
            let mut feeders = feeders.map(|(t, _)| (*t, t.substation * 4 + i32::from(t.feeder)));
            distinct(Grouping(HOUR, &[]), &mut feeders)
        }
        _ => return None,
    })
}

fn latest_and_top(model: &Pooled, name: &str) -> Option<Rows> {
    let per_slot = |first: i32, per_unit: f64, slots: fn(&Latest) -> &[Newest]| {
        rows(model.latest().flat_map(|(id, latest)| {
            (first..).zip(slots(latest)).filter_map(move |(slot, newest)| {
                let (ts, value) = (*newest)?;
                Some([exact(id), exact(slot), time(ts), exact(f64::from(value) / per_unit)])
            })
        }))
    };
    let first_three = |test: fn(&&Reading) -> bool,
                       rank: fn(&Reading) -> (i64, i64),
                       value: fn(&Reading) -> f64| {
        let mut ranked: Vec<_> = model.rare().filter(test).collect();
        ranked.sort_unstable_by_key(|row| (row.substation, rank(row)));
        let by_substation = ranked.chunk_by(|a, b| a.substation == b.substation);
        let first = by_substation.flat_map(|ranked| ranked.iter().take(3));
        rows(first.map(|row| [exact(row.substation), time(row.ts), exact(value(row))]))
    };
    Some(match name {
        "substation_last_seen" => {
            rows(model.latest().map(|(id, l)| [exact(id), count(l.readings), time(l.ts)]))
        }
        "substation_latest_frequency" => rows(model.latest().filter_map(|(id, latest)| {
            let (ts, millihertz) = latest.millihertz?;
            Some([exact(id), time(ts), exact(f64::from(millihertz) / PER_HERTZ)])
        })),
        "feeder_latest_load" => per_slot(0, PER_KW, |latest| &latest.watts),
        "phase_latest_voltage" => per_slot(1, PER_VOLT, |latest| &latest.decivolts),
        "substation_last_faults" => {
            first_three(|r| r.quality == 3, |r| (-r.ts, (-r.centiamps).into()), Reading::current_a)
        }
        "substation_deepest_sags" => {
            first_three(|r| r.voltage() < 216.0, |r| (r.decivolts.into(), r.ts), Reading::voltage)
        }
        _ => return None,
    })
}

/// The substations' buckets for which `values` has columns.
fn substation_alarm<const N: usize>(
    model: &Pooled,
    width: Micros,
    measure: Measure,
    values: impl Fn(&Stat, &Substation) -> Option<[Cell; N]>,
) -> Rows {
    let grouping = Grouping(width, &[Key::Substation]);
    let groups = model.roll_up(Grain::Substation, grouping, |_| true, [measure]);
    rows(groups.iter().filter_map(|(group, [stat])| {
        Some(grouping.row(group, values(stat, model.grid.substation(group.ids[0]))?))
    }))
}

fn alarms(model: &Pooled, name: &str) -> Option<Rows> {
    let low = |v: &Stat| (volts(v.min) < 210.0).then(|| v.low(PER_VOLT));
    let high = |v: &Stat| (volts(v.max) > 250.0).then(|| v.high(PER_VOLT));
    let labelled = |label, value: fn(&Stat) -> Option<Cell>| {
        substation_alarm(model, QUARTER, MeasuredVoltage, |v, _| value(v).map(|v| [text(label), v]))
    };
    Some(match name {
        "alarm_low_voltage" => {
            substation_alarm(model, QUARTER, MeasuredVoltage, |v, _| Some([low(v)?]))
        }
        "alarm_high_voltage" => {
            substation_alarm(model, QUARTER, MeasuredVoltage, |v, _| Some([high(v)?]))
        }
        "voltage_alarms" => [labelled("low", low), labelled("high", high)].concat(),
        "alarm_faulty_meters" => {
            rare_counts(model, Grouping(HOUR, &[Key::Substation]), 20, |r| r.quality == 3)
        }
        "alarm_hot_feeders" => {
            rare_counts(model, Grouping(HOUR, &[Key::Substation, Key::Feeder]), 5, |r| {
                r.current_a() > 190.0
            })
        }
        "alarm_off_frequency" => substation_alarm(model, MINUTE, Frequency, |f, _| {
            f.worst_hz().filter(|worst| *worst > 0.08).map(|worst| [exact(worst)])
        }),
        "alarm_overloads" => substation_alarm(model, QUARTER, Power, |p, s| {
            let is_over = f64::from(p.max) / PER_KW > s.capacity_kw / 6.0;
            is_over.then(|| [exact(s.capacity_kw), p.high(PER_KW)])
        }),
        "alarm_district_sags" => {
            rare_counts(model, Grouping(MINUTE, &[Key::District]), 20, |r| r.voltage() < 216.0)
        }
        "alarm_district_backfeed" => district_backfeed(model),
        "alarm_area_suspect" => {
            let grouping = Grouping(MINUTE, &[Key::Area]);
            let suspect =
                |t: &Tally| t.get(Power).n - t.get(MeasuredPower).n - t.get(EstimatedPower).n;
            let tallies = model.tallies(Grain::Substation);
            counts(
                model,
                grouping,
                tallies.map(|(traits, t)| (grouping.group(traits), suspect(t))),
                100,
            )
        }
        "alarm_phase_drift" => phase_drift(model),
        _ => return None,
    })
}

fn district_backfeed(model: &Pooled) -> Rows {
    let grouping = Grouping(QUARTER, &[Key::DistrictName]);
    let groups = model.roll_up(Grain::Substation, grouping, |t| t.kind == Kind::Solar, [Power]);
    rows(groups.iter().filter(|(_, [p])| p.sum <= 0).map(|(group, [p])| Expected {
        cells: grouping.row(group, [p.total(PER_KW)]),
        optional: p.sum == 0,
    }))
}

fn phase_drift(model: &Pooled) -> Rows {
    let grouping = Grouping(HOUR, &[Key::District, Key::Phase]);
    let groups = model.roll_up(Grain::District, grouping, |_| true, [Voltage]);
    rows(groups.iter().filter_map(|(group, [v])| {
        let (drift, bound) = ((v.sum - 2300 * v.n).abs(), v.n);
        let cells = grouping.row(group, [v.mean(PER_VOLT)]);
        (drift >= bound).then_some(Expected { cells, optional: drift == bound })
    }))
}

fn events(model: &Pooled, name: &str) -> Option<Rows> {
    let values: fn(&Reading, &Substation) -> Option<Vec<Cell>> = match name {
        "event_deep_sags" => |r, _| (r.voltage() < 210.0).then(|| vec![exact(r.voltage())]),
        "event_spikes" => |r, _| (r.voltage() > 250.0).then(|| vec![exact(r.voltage())]),
        "event_surges" => |r, _| (r.current_a() > 280.0).then(|| vec![exact(r.current_a())]),
        "event_excursions" => {
            |r, _| r.frequency_hz().filter(|hz| (hz - 50.0).abs() > 0.08).map(|hz| vec![exact(hz)])
        }
        "event_industrial_faults" => |r, s| {
            let passes = s.kind == Kind::Industrial && r.quality == 3 && r.current_a() > 150.0;
            passes.then(|| vec![exact(s.district)])
        },
        "event_area_overloads" => |r, s| {
            let passes = r.power_kw() > 50.0 && r.power_kw() > s.capacity_kw / 5.0;
            passes.then(|| vec![text(&area_name(area_of(s.district))), exact(r.power_kw())])
        },
        _ => return None,
    };
    Some(rows(model.rare().filter_map(|r| {
        let values = values(r, model.grid.substation(r.substation))?;
        Some([vec![time(r.ts), exact(r.substation), exact(r.feeder)], values].concat())
    })))
}

fn sliding(model: &Pooled, name: &str, now: Micros) -> Option<Rows> {
    let by_substation = Grouping(EVER, &[Key::Substation]);
    let is_recent_fault = |r: &Reading| r.quality == 3 && r.ts > now - MINUTE;
    Some(match name {
        "recent_load" => {
            let grouping = Grouping(EVER, &[Key::Phase]);
            let groups =
                model.roll_up(Grain::Grid, grouping, |t| t.time > now - 5 * MINUTE, [Power]);
            rows(
                groups.iter().map(|(group, [p])| grouping.row(group, [p.count(), p.total(PER_KW)])),
            )
        }
        "recent_district_voltage" => {
            let grouping = Grouping(EVER, &[Key::District]);
            let groups = model.roll_up(
                Grain::Substation,
                grouping,
                |t| t.time > now - 15 * MINUTE,
                [Voltage],
            );
            rows(
                groups
                    .iter()
                    .map(|(group, [v])| grouping.row(group, [v.low(PER_VOLT), v.high(PER_VOLT)])),
            )
        }
        "recent_faults" => rare_counts(model, by_substation, 1, is_recent_fault),
        "unattended_faults" => {
            let attended: HashSet<_> = model.grid.unfinished_work().map(|w| w.substation).collect();
            rare_counts(model, by_substation, 1, |r| {
                is_recent_fault(r) && !attended.contains(&r.substation)
            })
        }
        "silent_substations" => {
            let last_seen: HashMap<_, _> =
                model.latest().map(|(id, latest)| (id, latest.ts)).collect();
            rows(model.grid.substations().filter_map(|(id, s)| {
                let last = last_seen.get(&id).copied();
                let is_silent = last.is_none_or(|last| last < now - 30 * SECOND);
                is_silent.then(|| [exact(id), exact(s.district), last.map_or(NULL, time)])
            }))
        }
        _ => return None,
    })
}

/// Each district's substations and their capacities.
fn capacities(model: &Pooled) -> BTreeMap<i32, Stat> {
    let mut districts: BTreeMap<_, _> = (1..=DISTRICTS).map(|id| (id, Stat::default())).collect();
    for (_, s) in model.grid.substations() {
        districts.entry(s.district).or_default().add(s.capacity_kw as i64);
    }
    districts
}

fn sum_or_null(stat: &Stat, per_unit: f64) -> Cell {
    if stat.n == 0 { NULL } else { exact(stat.sum as f64 / per_unit) }
}

fn over_keyed_tables(model: &Pooled, name: &str) -> Option<Rows> {
    let orders = &model.grid.work_orders;
    Some(match name {
        "work_by_state" => {
            let mut states = HashMap::<_, (i64, Stat)>::new();
            for order in orders.values() {
                let (n, costs) = states.entry(order.state).or_default();
                *n += 1;
                order.cost_cents.into_iter().for_each(|cost| costs.add(cost));
            }
            rows(states.iter().map(|(state, (n, costs))| {
                [text(state.name()), count(*n), sum_or_null(costs, 100.0), costs.high(100.0)]
            }))
        }
        "district_backlog" => {
            let mut districts = HashMap::new();
            for order in model.grid.unfinished_work() {
                let district = model.grid.substation(order.substation).district;
                let (n, oldest) = districts.entry(district).or_insert((0, Micros::MAX));
                (*n, *oldest) = (*n + 1, order.opened_at.min(*oldest));
            }
            rows(districts.into_iter().map(|(id, (n, oldest))| [exact(id), count(n), time(oldest)]))
        }
        "dearest_open_work" => {
            let open = orders.iter().filter(|(_, order)| order.state == State::Open);
            let mut open: Vec<_> = open
                .filter_map(|(id, w)| Some((Reverse(w.cost_cents?), *id, w.substation)))
                .collect();
            open.sort_unstable();
            rows(open.into_iter().take(25).map(|(Reverse(cents), id, substation)| {
                [count(id), exact(substation), exact(cents as f64 / 100.0)]
            }))
        }
        "district_capacity" => rows(capacities(model).iter().map(|(id, kw)| {
            [exact(*id), text(&district_name(*id)), kw.count(), sum_or_null(kw, 1.0)]
        })),
        _ => return None,
    })
}

/// The feeders' latest power, summed by what `key` makes of the substation.
fn load_now(model: &Pooled, key: impl Fn(i32) -> i32) -> HashMap<i32, Stat> {
    let mut loads = HashMap::<_, Stat>::new();
    for (id, latest) in model.latest() {
        for (_, watts) in latest.watts.iter().flatten() {
            loads.entry(key(id)).or_default().add(*watts);
        }
    }
    loads
}

/// The substations whose three phases have reported, the worst first.
fn imbalances(model: &Pooled) -> impl Iterator<Item = [Cell; 2]> {
    let imbalance = |(id, latest): (i32, &Latest)| {
        let [(_, a), (_, b), (_, c)] =
            [latest.decivolts[0]?, latest.decivolts[1]?, latest.decivolts[2]?];
        Some((id, volts(a.max(b).max(c)) - volts(a.min(b).min(c))))
    };
    let mut all: Vec<_> = model.latest().filter_map(imbalance).collect();
    all.sort_unstable_by(|a, b| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0)));
    all.into_iter().map(|(id, imbalance)| [exact(id), exact(imbalance)])
}

fn over_latest(model: &Pooled, name: &str) -> Option<Rows> {
    let by_district = || load_now(model, |id| model.grid.substation(id).district);
    Some(match name {
        "busiest_substations" => {
            let mut all: Vec<_> = model.latest().map(|(id, l)| (Reverse(l.readings), id)).collect();
            all.sort_unstable();
            rows(all.into_iter().take(100).map(|(Reverse(n), id)| [exact(id), count(n)]))
        }
        "substation_load_now" => rows(
            load_now(model, |id| id).iter().map(|(id, p)| [exact(*id), p.total(PER_KW), p.count()]),
        ),
        "district_load_now" => {
            rows(by_district().iter().map(|(id, p)| [exact(*id), p.total(PER_KW)]))
        }
        "district_headroom" => {
            let loads = by_district();
            rows(capacities(model).iter().map(|(id, kw)| {
                let capacity = if kw.n == 0 { NULL } else { kw.total(1.0) };
                let load = loads.get(id).map_or(exact(0), |p| p.total(PER_KW));
                [text(&district_name(*id)), capacity.minus(&load)]
            }))
        }
        "phase_imbalance" => rows(imbalances(model)),
        "worst_imbalance" => rows(imbalances(model).take(50)),
        _ => return None,
    })
}

/// The views over `grid_load_by_minute` and `district_load_by_minute`.
fn over_load(model: &Pooled, name: &str) -> Option<Rows> {
    let grid = || -> BTreeMap<Micros, Stat> {
        let groups = model.roll_up(Grain::Grid, Grouping(MINUTE, &[]), |_| true, [Power]);
        groups.into_iter().map(|(group, [power])| (group.bucket, power)).collect()
    };
    let by_district = Grouping(MINUTE, &[Key::District]);
    let districts = || model.roll_up(Grain::Substation, by_district, |_| true, [Power]);
    Some(match name {
        "grid_ramp" => rows(grid().iter().scan(NULL, |previous, (minute, power)| {
            let ramp = power.total(PER_KW).minus(previous);
            *previous = power.total(PER_KW);
            Some([time(*minute), ramp])
        })),
        "grid_running_total" => {
            rows(grid().iter().scan(HashMap::new(), |days, (minute, power)| {
                let so_far = days.entry(clock::bucket(*minute, DAY)).or_insert(0);
                *so_far += power.n;
                Some([time(*minute), count(*so_far)])
            }))
        }
        "district_peak_ranks" => {
            let mut peaks: Vec<_> =
                districts().into_iter().map(|(group, [p])| (group, p.max)).collect();
            peaks.sort_unstable();
            rows(peaks.chunk_by(|a, b| a.0.bucket == b.0.bucket).flat_map(|minute| {
                minute.iter().map(|(group, peak)| {
                    let higher = minute.iter().filter(|(_, other)| other > peak).count();
                    by_district.row(group, [count(higher as i64 + 1)])
                })
            }))
        }
        "district_share" => {
            let grid = grid();
            rows(districts().iter().map(|(group, [power])| {
                by_district
                    .row(group, [power.total(PER_KW).over(&grid[&group.bucket].total(PER_KW))])
            }))
        }
        _ => return None,
    })
}
