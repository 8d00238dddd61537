//! What a monitor serves over HTTP: the page, the status that it reads, and the metrics. All are read-only.
//! There is no login, so none shows a name from the file system.

mod metrics;

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use hyper::{
    Method, Request, Response, StatusCode, body::Incoming, header, server::conn::http1, service::service_fn,
};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rankfs_admin::status::health::Overview;
use rankfs_proto::control::{ClusterStatus, PublicStatus};
use tokio::{
    net::TcpListener,
    sync::Semaphore,
    time::{sleep, timeout},
};

const MAX_CONNECTIONS: usize = 256;
const MAX_HEADER_BYTES: usize = 16 << 10;
/// A connection serves one request, and ends after this whatever happens.
const CONNECTION_TIME: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// Reading the status takes the monitor's lock, which strangers must not be able to keep busy.
const FRESH: Duration = Duration::from_millis(100);
/// The page shows words that any client chose. Should one ever become markup, it still cannot run.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src http:";

/// Where a browser finds the page, given the configured address.
pub fn url(address: &str, status: &ClusterStatus) -> String {
    let living = status.monitors.iter().find(|monitor| monitor.pid.is_some());
    match (address.rsplit_once(':'), living) {
        (Some(("0.0.0.0" | "[::]", port)), Some(monitor)) => {
            format!("http://{}:{port}", host(&monitor.address))
        }
        _ => format!("http://{address}"),
    }
}

fn host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// Runs for ever. While another monitor has the address, it waits for that one to die.
pub async fn serve(address: String, read: impl Fn() -> ClusterStatus + Send + 'static) {
    let listener = listen(&address).await;
    let source = Arc::new(Mutex::new(Source { read: Box::new(read), latest: None }));
    let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(permit) = room.clone().acquire_owned().await {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        let source = source.clone();
        let service = service_fn(move |request| {
            std::future::ready(Ok::<_, Infallible>(respond(&request, source.lock().status())))
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(socket), service);
        tokio::spawn(async move {
            _ = timeout(CONNECTION_TIME, connection).await;
            drop(permit);
        });
    }
}

async fn listen(address: &str) -> TcpListener {
    let mut said = false;
    loop {
        match TcpListener::bind(address).await {
            Ok(listener) => {
                tracing::info!("serving the page and the metrics on {address}");
                return listener;
            }
            Err(error) if !said => tracing::info!("will serve the page once {address} can be had: {error}"),
            Err(_) => {}
        }
        said = true;
        sleep(RETRY_PAUSE).await;
    }
}

struct Source {
    read: Box<dyn Fn() -> ClusterStatus + Send>,
    latest: Option<(Instant, PublicStatus)>,
}

impl Source {
    fn status(&mut self) -> &PublicStatus {
        self.latest.take_if(|(taken, _)| taken.elapsed() > FRESH);
        &self.latest.get_or_insert_with(|| (Instant::now(), (self.read)().into())).1
    }
}

fn respond(request: &Request<Incoming>, status: &PublicStatus) -> Response<String> {
    let mut response = Response::builder();
    let (kind, body) = match (request.method(), request.uri().path()) {
        (&Method::GET, "/") => ("text/html", include_str!("page.html").into()),
        (&Method::GET, "/page.css") => ("text/css", include_str!("page.css").into()),
        (&Method::GET, "/page.js") => ("text/javascript", include_str!("page.js").into()),
        (&Method::GET, "/status.json") => {
            ("application/json", serde_json::to_string(&Overview::new(status, None)).expect("plain data"))
        }
        (&Method::GET, "/metrics") => {
            ("application/openmetrics-text; version=1.0.0", metrics::render(status))
        }
        _ => {
            response = response.status(StatusCode::NOT_FOUND);
            ("text/plain", "GET /, /status.json or /metrics\n".into())
        }
    };
    // A page that came from a monitor which has since died reads from the others. No other site's may.
    let is_monitor = |origin: &str| {
        let origin = origin.strip_prefix("http://").map(host);
        status.monitors.iter().any(|monitor| Some(host(&monitor.address)) == origin)
    };
    if let Some(origin) =
        request.headers().get(header::ORIGIN).filter(|origin| origin.to_str().is_ok_and(is_monitor))
    {
        response = response.header(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
    }
    response
        .header(header::CONTENT_TYPE, format!("{kind}; charset=utf-8"))
        .header(header::CONTENT_SECURITY_POLICY, POLICY)
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(header::CACHE_CONTROL, "no-store")
        .body(body)
        .expect("every header is valid")
}
