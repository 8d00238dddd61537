//! Requests to one bucket of an S3 server. The address and the credentials come from the environment, and from nowhere else.

use std::{
    env,
    io::{self, ErrorKind},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use rusty_s3::{Credentials, S3Action, UrlStyle, actions::ListObjectsV2};
use ureq::{
    Agent,
    http::{Response, StatusCode, header},
    tls::{Certificate, RootCerts, TlsConfig},
};

use super::WHOLE;

const TRIES: u32 = 6;
/// It doubles, so a request outlasts half a minute without its server.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const SILENCE_PATIENCE: Duration = Duration::from_secs(60);
const SIGNED_FOR: Duration = Duration::from_secs(3600);
const IDLE_CONNECTIONS: usize = 64;

type Sent = Result<Response<ureq::Body>, ureq::Error>;

pub struct Bucket {
    bucket: rusty_s3::Bucket,
    credentials: Credentials,
    agent: Agent,
}

impl Bucket {
    pub fn new(name: &str) -> Result<Bucket> {
        let set = |name| env::var(name).ok().map(|it| it.trim().to_owned()).filter(|it| !it.is_empty());
        let endpoint =
            set("AWS_ENDPOINT_URL").context("set AWS_ENDPOINT_URL, such as https://s3.example.org")?;
        let region = set("AWS_REGION").or(set("AWS_DEFAULT_REGION")).unwrap_or("us-east-1".into());
        let bucket = format!("{}/", endpoint.trim_end_matches('/')).parse().ok();
        let bucket =
            bucket.and_then(|url| rusty_s3::Bucket::new(url, UrlStyle::Path, name.to_owned(), region).ok());
        let roots = rustls_native_certs::load_native_certs().certs;
        #[expect(
            deprecated,
            reason = "ring has no post-quantum key exchange, and all that is sent is encrypted anyway"
        )]
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::from(roots.iter().map(|it| Certificate::from_der(it).to_owned())))
            .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::ring::default_provider()));
        let config = Agent::config_builder()
            .tls_config(tls.build())
            .http_status_as_error(false)
            .max_redirects(0)
            .max_idle_connections(IDLE_CONNECTIONS)
            .max_idle_connections_per_host(IDLE_CONNECTIONS)
            .timeout_connect(Some(SILENCE_PATIENCE))
            .timeout_per_read(Some(SILENCE_PATIENCE))
            .timeout_per_write(Some(SILENCE_PATIENCE));
        Ok(Bucket {
            bucket: bucket
                .context("AWS_ENDPOINT_URL must be an address that begins with https:// or http://")?,
            credentials: Credentials::from_env()
                .context("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")?,
            agent: config.build().new_agent(),
        })
    }

    /// Fewer bytes, or none, at the object's end.
    pub fn get(&self, key: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let url = self.bucket.get_object(Some(&self.credentials), key).sign(SIGNED_FOR);
        let last = if range.end == u64::MAX {
            String::new()
        } else {
            range.end.max(range.start + 1).saturating_sub(1).to_string()
        };
        let answer = persist(|| match range == WHOLE {
            true => self.agent.get(url.as_str()).call(),
            false => self
                .agent
                .get(url.as_str())
                .header(header::RANGE, format!("bytes={}-{last}", range.start))
                .call(),
        })?;
        let mut bytes = match answer.status() {
            StatusCode::RANGE_NOT_SATISFIABLE => Vec::new(),
            StatusCode::OK if range.start > 0 => return Err(io::Error::other("the server ignores ranges")),
            _ => succeeded(answer)?.into_body(),
        };
        bytes.truncate((range.end - range.start).try_into().unwrap_or(usize::MAX));
        Ok(bytes)
    }

    pub fn length(&self, key: &str) -> io::Result<Option<u64>> {
        let url = self.bucket.head_object(Some(&self.credentials), key).sign(SIGNED_FOR);
        match succeeded(persist(|| self.agent.head(url.as_str()).call())?) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => {
                let length = found?
                    .headers()
                    .get(header::CONTENT_LENGTH)
                    .and_then(|it| it.to_str().ok()?.parse().ok());
                length.map(Some).ok_or(io::Error::other("the server gave no length"))
            }
        }
    }

    pub fn put(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        let url = self.bucket.put_object(Some(&self.credentials), key).sign(SIGNED_FOR);
        succeeded(persist(|| self.agent.put(url.as_str()).send(bytes))?).map(drop)
    }

    /// It does nothing if the object exists.
    pub fn put_if_absent(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        let url = self.bucket.put_object(Some(&self.credentials), key).sign(SIGNED_FOR);
        let answer = persist(|| self.agent.put(url.as_str()).header(header::IF_NONE_MATCH, "*").send(bytes))?;
        match answer.status() {
            StatusCode::PRECONDITION_FAILED | StatusCode::CONFLICT => Ok(()),
            _ => succeeded(answer).map(drop),
        }
    }

    pub fn delete(&self, key: &str) -> io::Result<()> {
        let url = self.bucket.delete_object(Some(&self.credentials), key).sign(SIGNED_FOR);
        let answer = persist(|| self.agent.delete(url.as_str()).call())?;
        if answer.status() == StatusCode::NOT_FOUND { Ok(()) } else { succeeded(answer).map(drop) }
    }

    /// Visits the keys, a page at a time. Unless it goes `deep`, it has each folder in place of what is in that.
    pub fn list(
        &self,
        prefix: &str,
        deep: bool,
        mut visit: impl FnMut(Vec<String>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut listing = self.bucket.list_objects_v2(Some(&self.credentials));
        listing.with_prefix(prefix);
        if !deep {
            listing.with_delimiter("/");
        }
        loop {
            let url = listing.sign(SIGNED_FOR);
            let text = succeeded(persist(|| self.agent.get(url.as_str()).call())?)?.into_body();
            let page = ListObjectsV2::parse_response(&String::from_utf8_lossy(&text));
            let page =
                page.map_err(|why| io::Error::other(format!("the server's listing makes no sense: {why}")))?;
            let folders = page.common_prefixes.into_iter().map(|it| it.prefix);
            visit(page.contents.into_iter().map(|it| it.key).chain(folders).collect())?;
            let Some(token) = page.next_continuation_token.filter(|it| !it.is_empty()) else { return Ok(()) };
            listing.with_continuation_token(token);
        }
    }
}

/// Sends a request until it gets a whole answer that is not the server's own failure.
fn persist(send: impl Fn() -> Sent) -> io::Result<Response<Vec<u8>>> {
    let (mut tries, mut pause) = (1, FIRST_PAUSE);
    loop {
        let answer = send().and_then(|answer| {
            let (head, body) = answer.into_parts();
            Ok(Response::from_parts(head, body.into_with_config().limit(u64::MAX).read_to_vec()?))
        });
        let may_pass = match &answer {
            Ok(answer) => matches!(answer.status().as_u16(), 429 | 500 | 502 | 503 | 504),
            Err(ureq::Error::Io(error)) => error.kind() != ErrorKind::InvalidData,
            Err(error) => !matches!(error, ureq::Error::Tls(_) | ureq::Error::Rustls(_)),
        };
        if !may_pass || tries == TRIES {
            return answer.map_err(|why| io::Error::other(format!("cannot talk to the S3 server: {why}")));
        }
        std::thread::sleep(pause);
        (tries, pause) = (tries + 1, pause * 2);
    }
}

fn succeeded(answer: Response<Vec<u8>>) -> io::Result<Response<Vec<u8>>> {
    if answer.status().is_success() {
        return Ok(answer);
    }
    let text = String::from_utf8_lossy(answer.body());
    let code =
        text.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<')).map_or("", |(code, _)| code);
    let kind = match (answer.status(), code) {
        (StatusCode::NOT_FOUND, "" | "NoSuchKey") => ErrorKind::NotFound,
        (StatusCode::INSUFFICIENT_STORAGE, _) | (_, "QuotaExceeded") => ErrorKind::QuotaExceeded,
        _ => ErrorKind::Other,
    };
    Err(io::Error::new(
        kind,
        format!("the S3 server says {} {}", answer.status(), code.escape_debug()).trim_end(),
    ))
}
