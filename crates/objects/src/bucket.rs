//! A client for an S3-compatible bucket, as every command and node makes it.

use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore};
use tidemark_base::{Code, Error, Result};

/// Many files share the link at once, so the library's 30 s would need a fast one.
const REQUEST_PATIENCE: &str = "10min";

pub(crate) fn invalid(message: impl ToString) -> Error {
    Code::INVALID_PARAMETER.error(message.to_string())
}

/// `address` is `BUCKET` or `BUCKET/PREFIX`. Credentials, the region and the endpoint come from the
/// usual `AWS_` variables. An empty one counts as unset.
pub fn bucket(address: &str, may_use_role: bool) -> Result<Arc<dyn ObjectStore>> {
    let (bucket, prefix) = address.split_once('/').unwrap_or((address, ""));
    let is_allowed = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
    if bucket.is_empty() || !bucket.chars().all(is_allowed) {
        return Err(invalid("s3:// needs a bucket, as in s3://BUCKET/PREFIX"));
    }
    let variables = std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|name| name.starts_with("AWS_"))?;
        let value = value.into_string().ok().filter(|value| !value.is_empty())?;
        Some((name.to_ascii_lowercase().parse::<Key>().ok()?, value))
    });
    let patient = (Key::Client(ClientConfigKey::Timeout), REQUEST_PATIENCE.to_owned());
    let settings = std::iter::once(patient).chain(variables);
    let builder = settings.fold(AmazonS3Builder::new(), |all, it| all.with_config(it.0, it.1));
    let mut builder = builder.with_bucket_name(bucket);
    let value = |key| builder.get_config_value(&key);
    // Left to itself, the library would ask the cloud's metadata service for keys.
    if !may_use_role && value(Key::AccessKeyId).and(value(Key::SecretAccessKey)).is_none() {
        return Err(invalid(
            "s3:// needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or --instance-credentials to \
             use the role of this machine or container",
        ));
    }
    if let Some(endpoint) = value(Key::S3Endpoint).or(value(Key::Endpoint)) {
        let is_plain = endpoint.starts_with("http://");
        if !is_plain && !endpoint.starts_with("https://") {
            return Err(invalid(format!(
                "the endpoint {endpoint} must begin with https:// or http://"
            )));
        }
        builder = builder.with_allow_http(is_plain);
    }
    let (store, prefix) = (builder.build(), Path::parse(prefix));
    Ok(Arc::new(PrefixStore::new(store.map_err(invalid)?, prefix.map_err(invalid)?)))
}

/// Each of the library's errors repeats those beneath it, but for the last.
pub fn explain(error: &object_store::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| (*it).source());
    let (text, cause) = (error.to_string(), causes.last().unwrap_or(error).to_string());
    if text.contains(&cause) { text } else { format!("{text}: {cause}") }
}
