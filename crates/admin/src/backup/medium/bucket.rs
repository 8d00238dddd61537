//! Requests to one bucket of an S3 server. The address and the credentials come from the environment, and from nowhere else.

use std::{
    env,
    io::{self, ErrorKind},
    ops::Range,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use jiff::{Timestamp, fmt::rfc2822::DateTimeParser};
use parking_lot::Mutex;
use rusty_s3::{Credentials, S3Action, UrlStyle, actions::ListObjectsV2};
use ureq::{
    Agent,
    http::{Response, StatusCode, header},
    tls::{Certificate, RootCerts, TlsConfig},
};

use super::WHOLE;

/// A request is sent again until its server has failed it for so long.
const PATIENCE: Duration = Duration::from_secs(30);
/// It doubles.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const SILENCE_PATIENCE: Duration = Duration::from_secs(20);
const SIGNED_FOR: Duration = Duration::from_secs(3600);
const IDLE_CONNECTIONS: usize = 64;

type Answer = Response<Vec<u8>>;
type Sent = Result<Response<ureq::Body>, ureq::Error>;

pub struct Bucket {
    bucket: rusty_s3::Bucket,
    credentials: Credentials,
    agent: Agent,
    /// The date in the last answer, and when that came.
    clock: Mutex<(Timestamp, Instant)>,
    /// Why a request has been given up. Later ones then fail at once.
    outage: OnceLock<String>,
}

/// When a request must have reached the server, which refuses it afterwards. It is asked for anew for each try.
pub trait Expiry {
    /// A time by the server's clock, and how long after that.
    fn next(&self) -> io::Result<(Timestamp, Duration)>;

    /// A try has had no answer, so it may yet be carried out.
    fn note_unanswered(&self);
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
            .proxy(None)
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
            clock: Mutex::new((Timestamp::now(), Instant::now())),
            outage: OnceLock::new(),
        })
    }

    /// The server's clock shows at least this.
    pub fn now(&self) -> Timestamp {
        let (date, came) = *self.clock.lock();
        date + came.elapsed()
    }

    /// Fewer bytes, or none, at the object's end.
    pub fn get(&self, key: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let url = self.bucket.get_object(Some(&self.credentials), key).sign(SIGNED_FOR);
        let last = if range.end == u64::MAX {
            String::new()
        } else {
            range.end.max(range.start + 1).saturating_sub(1).to_string()
        };
        let answer = self.persist(|| match range == WHOLE {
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
            // A balancer that has lost its servers may say this of every path.
            StatusCode::NOT_FOUND if code_in(&answer).is_empty() => {
                return Err(io::Error::other("the answer is 404, but not an S3 server's"));
            }
            _ => succeeded(answer)?.into_body(),
        };
        bytes.truncate((range.end - range.start).try_into().unwrap_or(usize::MAX));
        Ok(bytes)
    }

    pub fn length(&self, key: &str) -> io::Result<Option<u64>> {
        let url = self.bucket.head_object(Some(&self.credentials), key).sign(SIGNED_FOR);
        match succeeded(self.persist(|| self.agent.head(url.as_str()).call())?) {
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
        succeeded(self.persist(|| self.agent.put(url.as_str()).send(bytes))?).map(drop)
    }

    /// It does nothing if the object exists.
    pub fn put_if_absent(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        let url = self.bucket.put_object(Some(&self.credentials), key).sign(SIGNED_FOR);
        let answer =
            self.persist(|| self.agent.put(url.as_str()).header(header::IF_NONE_MATCH, "*").send(bytes))?;
        match answer.status() {
            StatusCode::PRECONDITION_FAILED | StatusCode::CONFLICT => Ok(()),
            _ => succeeded(answer).map(drop),
        }
    }

    pub fn put_within(&self, expiry: &dyn Expiry, key: &str, bytes: &[u8]) -> io::Result<()> {
        let action = self.bucket.put_object(Some(&self.credentials), key);
        let answer = self.send_within(expiry, |from, length| {
            self.agent.put(action.sign_with_time(length, &from).as_str()).send(bytes)
        });
        succeeded(answer?).map(drop)
    }

    pub fn delete_within(&self, expiry: &dyn Expiry, key: &str) -> io::Result<()> {
        let action = self.bucket.delete_object(Some(&self.credentials), key);
        let answer = self.send_within(expiry, |from, length| {
            self.agent.delete(action.sign_with_time(length, &from).as_str()).call()
        })?;
        if answer.status() == StatusCode::NOT_FOUND { Ok(()) } else { succeeded(answer).map(drop) }
    }

    fn send_within(
        &self,
        expiry: &dyn Expiry,
        send: impl Fn(Timestamp, Duration) -> Sent,
    ) -> io::Result<Answer> {
        self.until_answered(|| {
            let (from, length) = expiry.next()?;
            let answer = self.whole(send(from, length));
            if may_pass(&answer) {
                expiry.note_unanswered();
            }
            // This process may have been paused after it had signed.
            let has_expired = answer.as_ref().is_ok_and(|it| it.status() == StatusCode::FORBIDDEN)
                && self.now() + FIRST_PAUSE >= from + length;
            Ok((may_pass(&answer) || has_expired, answer))
        })
    }

    /// The keys and the folders that are directly below a prefix, without that.
    pub fn names(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        self.list(prefix, false, |page| {
            let inside = page.iter().filter_map(|key| key.strip_prefix(prefix));
            names.extend(inside.filter(|it| !it.is_empty()).map(|it| it.trim_end_matches('/').to_owned()));
            Ok(())
        })?;
        Ok(names)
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
            let text = succeeded(self.persist(|| self.agent.get(url.as_str()).call())?)?.into_body();
            let page = ListObjectsV2::parse_response(&String::from_utf8_lossy(&text));
            let page =
                page.map_err(|why| io::Error::other(format!("the server's listing makes no sense: {why}")))?;
            let folders = page.common_prefixes.into_iter().map(|it| it.prefix);
            visit(page.contents.into_iter().map(|it| it.key).chain(folders).collect())?;
            let Some(token) = page.next_continuation_token.filter(|it| !it.is_empty()) else { return Ok(()) };
            listing.with_continuation_token(token);
        }
    }

    /// Sends a request until it gets a whole answer that is not the server's own failure.
    fn persist(&self, send: impl Fn() -> Sent) -> io::Result<Answer> {
        self.until_answered(|| {
            let answer = self.whole(send());
            Ok((may_pass(&answer), answer))
        })
    }

    /// `attempt` says whether another try may do better.
    fn until_answered(
        &self,
        attempt: impl Fn() -> io::Result<(bool, Result<Answer, ureq::Error>)>,
    ) -> io::Result<Answer> {
        let (mut waited, mut pause) = (Duration::ZERO, FIRST_PAUSE);
        loop {
            if let Some(outage) = self.outage.get() {
                return Err(io::Error::other(outage.clone()));
            }
            let began = Instant::now();
            let (may_pass, answer) = attempt()?;
            let answer =
                answer.map_err(|why| io::Error::other(format!("cannot talk to the S3 server: {why}")));
            if !may_pass {
                return answer;
            }
            // A long transfer was making progress for most of its time.
            waited += began.elapsed().min(SILENCE_PATIENCE);
            if waited < PATIENCE {
                std::thread::sleep(pause);
                (waited, pause) = (waited + pause, pause * 2);
            } else if let Err(error) = answer.and_then(succeeded) {
                _ = self.outage.set(error.to_string());
            }
        }
    }

    fn whole(&self, sent: Sent) -> Result<Answer, ureq::Error> {
        let (head, body) = sent?.into_parts();
        if let Some(Ok(date)) =
            head.headers.get(header::DATE).map(|it| DateTimeParser::new().parse_timestamp(it))
        {
            *self.clock.lock() = (date, Instant::now());
        }
        Ok(Response::from_parts(head, body.into_with_config().limit(u64::MAX).read_to_vec()?))
    }
}

fn may_pass(answer: &Result<Answer, ureq::Error>) -> bool {
    match answer {
        Ok(answer) => {
            matches!(answer.status().as_u16(), 408 | 429 | 500 | 502 | 503 | 504)
                || answer.status() == StatusCode::BAD_REQUEST && code_in(answer) == "RequestTimeout"
        }
        Err(ureq::Error::Io(error)) => error.kind() != ErrorKind::InvalidData,
        Err(error) => !matches!(error, ureq::Error::Tls(_) | ureq::Error::Rustls(_)),
    }
}

/// S3's word for an error. It is empty if the answer has none.
fn code_in(answer: &Answer) -> String {
    let text = String::from_utf8_lossy(answer.body());
    text.split_once("<Code>")
        .and_then(|(_, rest)| rest.split_once('<'))
        .map_or("", |(code, _)| code)
        .to_owned()
}

fn succeeded(answer: Answer) -> io::Result<Answer> {
    if answer.status().is_success() {
        return Ok(answer);
    }
    let code = code_in(&answer);
    let kind = match (answer.status(), &*code) {
        (StatusCode::NOT_FOUND, "" | "NoSuchKey") => ErrorKind::NotFound,
        (StatusCode::INSUFFICIENT_STORAGE, _) | (_, "QuotaExceeded") => ErrorKind::QuotaExceeded,
        _ => ErrorKind::Other,
    };
    Err(io::Error::new(
        kind,
        format!("the S3 server says {} {}", answer.status(), code.escape_debug()).trim_end(),
    ))
}
