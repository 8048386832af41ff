//! Backups and files in an object store. A stand-in on loopback speaks as much of S3 as they use.

use std::collections::BTreeMap;
use std::process::{Command, Output};
use std::sync::{Arc, Mutex};

use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tokio::net::TcpListener;

use crate::backups::{fails_with, sample, succeeds, text};
use crate::harness::{Cluster, rows, tidemark};
use crate::sampler;

const KEY_ID: &str = "known";
const SECRET_KEY: &str = "never shown";
const PAGE_KEYS: usize = 7;
/// Every so many requests, the store is too busy.
const BUSY_EVERY: usize = 10;

type Parameters = BTreeMap<String, String>;

#[derive(Default)]
struct Bucket {
    objects: BTreeMap<String, Bytes>,
    /// Those of the one upload in progress, by their numbers.
    parts: BTreeMap<u32, Bytes>,
    requests: usize,
    /// So many more deletions fail.
    refused_deletes: usize,
}

impl Bucket {
    fn list(&self, asked: &Parameters) -> String {
        let get = |name| asked.get(name).map_or("", String::as_str);
        let (prefix, from) = (get("prefix"), get("continuation-token"));
        let mut rest =
            self.objects.iter().filter(|(it, _)| it.starts_with(prefix) && &it[..] >= from);
        let entry = |(key, contents): (&String, &Bytes)| {
            let (size, time) =
                (contents.len(), "<LastModified>2020-01-01T00:00:00Z</LastModified>");
            format!("<Contents><Key>{key}</Key><Size>{size}</Size>{time}</Contents>")
        };
        let page: String = rest.by_ref().take(PAGE_KEYS).map(entry).collect();
        let token = |(key, _)| format!("<NextContinuationToken>{key}</NextContinuationToken>");
        let next = rest.next().map(token).unwrap_or_default();
        format!("<ListBucketResult>{page}{next}</ListBucketResult>")
    }
}

/// The keys of a machine's role, as a cloud's metadata service gives them.
fn metadata(path: &str) -> Response {
    let keys = serde_json::json!({
        "AccessKeyId": KEY_ID, "SecretAccessKey": SECRET_KEY, "Token": "t",
        "Expiration": "2200-01-01T00:00:00Z",
    });
    if path.ends_with("/role") { keys.to_string() } else { "role".into() }.into_response()
}

async fn answer(
    State(bucket): State<Arc<Mutex<Bucket>>>,
    Query(parameters): Query<Parameters>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    body: Bytes,
) -> Response {
    let mut bucket = bucket.lock().unwrap();
    bucket.requests += 1;
    let signature = headers.get("authorization").map_or("", |it| it.to_str().unwrap());
    match (method, uri.path(), uri.path().strip_prefix("/backups/")) {
        _ if bucket.requests % BUSY_EVERY == 0 => StatusCode::SERVICE_UNAVAILABLE.into_response(),
        (_, path, _) if path.starts_with("/latest/") => metadata(path),
        _ if !signature.contains(&format!("Credential={KEY_ID}/")) => {
            StatusCode::FORBIDDEN.into_response()
        }
        (Method::GET, "/backups", _) => bucket.list(&parameters).into_response(),
        (Method::POST, "/backups", _) if bucket.refused_deletes > 0 => {
            bucket.refused_deletes -= 1;
            // The library does not try this again by itself.
            StatusCode::BAD_REQUEST.into_response()
        }
        (Method::POST, "/backups", _) => {
            let body = String::from_utf8_lossy(&body);
            let key = body.split_once("<Key>").unwrap().1.split_once("</Key>").unwrap().0;
            bucket.objects.remove(key);
            format!("<DeleteResult><Deleted><Key>{key}</Key></Deleted></DeleteResult>")
                .into_response()
        }
        (Method::POST, ..) if parameters.contains_key("uploads") => {
            "<Result><UploadId>1</UploadId></Result>".into_response()
        }
        (Method::PUT, ..) if parameters.contains_key("partNumber") => {
            bucket.parts.insert(parameters["partNumber"].parse().unwrap(), body);
            [("etag", "1")].into_response()
        }
        (Method::POST, _, Some(key)) => {
            let parts = Vec::from_iter(std::mem::take(&mut bucket.parts).into_values());
            bucket.objects.insert(key.into(), parts.concat().into());
            "<Result><ETag>1</ETag></Result>".into_response()
        }
        (Method::PUT, _, Some(key)) => {
            bucket.objects.insert(key.into(), body);
            [("etag", "1")].into_response()
        }
        (Method::GET, _, Some(key)) if bucket.objects.contains_key(key) => {
            bucket.objects[key].clone().into_response()
        }
        _ => StatusCode::NOT_FOUND.into_response(),
    }
}

struct Store {
    endpoint: String,
    bucket: Arc<Mutex<Bucket>>,
}

impl Store {
    async fn start() -> Self {
        let (listener, bucket) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::default());
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let router = axum::Router::new().fallback(answer).with_state(Arc::clone(&bucket));
        let router = router.layer(DefaultBodyLimit::disable());
        tokio::spawn(axum::serve(listener, router).into_future());
        Self { endpoint, bucket }
    }

    /// It is the metadata service too, so that not even a broken command asks a real one.
    fn without_keys(&self, arguments: &[&str]) -> Command {
        let mut command = tidemark();
        command.args(arguments).env_clear();
        command.envs(["AWS_ENDPOINT", "AWS_METADATA_ENDPOINT"].map(|name| (name, &self.endpoint)));
        command
    }

    fn run(&self, cluster: &Cluster, name: &str, place: &str) -> Output {
        self.run_with(cluster, &[name, place])
    }

    fn run_with(&self, cluster: &Cluster, arguments: &[&str]) -> Output {
        let mut command = self.without_keys(arguments);
        command.args(["--dir", text(cluster.dir.path())]);
        command.envs([("AWS_ACCESS_KEY_ID", KEY_ID), ("AWS_SECRET_ACCESS_KEY", SECRET_KEY)]);
        command.output().unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_kept_in_an_object_store() {
    let (store, (source, client)) = (Store::start().await, sample(&["--nodes", "1"]).await);
    store.bucket.lock().unwrap().objects.insert("daily/1/".into(), Bytes::new());
    succeeds(store.run(&source, "backup", "s3://backups/daily/12"));
    succeeds(store.run(&source, "backup", "s3://backups/daily/1/"));
    fails_with(store.run(&source, "backup", "s3://backups/daily"), "is not empty");
    fails_with(store.run(&source, "backup", "s3://absent/daily"), "cannot list");
    let target = Cluster::start(&["--nodes", "1", "--regions", "3"]).await;
    fails_with(store.run(&target, "restore", "s3://backups/weekly"), "has no manifest.json");
    succeeds(store.run(&target, "restore", "s3://backups/daily/1"));
    let restored = sampler::contents(&target.connect(0).await).await;
    sampler::assert_same(&restored, &sampler::contents(&client).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn files_are_exported_to_an_object_store_and_loaded_from_it_once() {
    let (store, cluster) = (Store::start().await, Cluster::start(&["--nodes", "1"]).await);
    let client = cluster.connect(0).await;
    client.batch_execute("CREATE TABLE t (n int, pad text)").await.unwrap();
    let export = |range: &str, pad: usize, object| {
        let query = format!("SELECT n, repeat('x', {pad}) AS pad FROM generate_series({range}) n");
        succeeds(store.run_with(&cluster, &["export", &query, object]));
    };
    let load = |object| store.run_with(&cluster, &["load", "t", object]);
    let (small, in_parts) = ("s3://backups/out/small.parquet", "s3://backups/large.csv");
    export("1, 10", 1, small);
    export("11, 210", 100_000, in_parts);
    for object in [small, in_parts, small] {
        succeeds(load(object));
    }
    export("301, 310", 1, small);
    fails_with(load(small), "from this path");
    fails_with(load("s3://backups/absent.csv"), "not found");
    fails_with(load("s3://backups/out/"), "name one object");
    let sizes = rows(&client, "FLUSH; SELECT count(*), sum(length(pad)) FROM t").await.unwrap();
    assert_eq!(sizes, ["210 20000010"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_that_the_store_fails_is_tried_again() {
    let (store, source) = (Store::start().await, Cluster::start(&["--nodes", "1"]).await);
    store.bucket.lock().unwrap().refused_deletes = 1;
    succeeds(store.run(&source, "backup", "s3://backups/daily"));
    let bucket = store.bucket.lock().unwrap();
    assert_eq!(bucket.refused_deletes, 0);
    assert!(bucket.objects.keys().all(|key| !key.contains("unfinished")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_is_asked_nothing_without_keys_unless_the_role_is_wanted() {
    let store = Store::start().await;
    let check = |variables: &[(&str, &str)], flags: &[&str]| {
        let mut command = store.without_keys(&["restore", "--check", "s3://backups/daily"]);
        command.envs(variables.iter().copied()).args(flags).output().unwrap()
    };
    let (id, secret) = (("AWS_ACCESS_KEY_ID", "other"), ("AWS_SECRET_ACCESS_KEY", SECRET_KEY));
    for variables in [&[][..], &[id], &[secret], &[id, (secret.0, "")]] {
        fails_with(check(variables, &[]), "needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    }
    let bare = ("AWS_ENDPOINT", store.endpoint.trim_start_matches("http://"));
    fails_with(check(&[id, secret, bare], &[]), "must begin with https://");
    assert_eq!(store.bucket.lock().unwrap().requests, 0);

    let refused = check(&[id, secret, ("AWS_ENDPOINT_URL_S3", "")], &[]);
    assert!(!String::from_utf8_lossy(&refused.stderr).contains(SECRET_KEY));
    fails_with(refused, "403 Forbidden");
    fails_with(check(&[], &["--instance-credentials"]), "has no manifest.json");
}
