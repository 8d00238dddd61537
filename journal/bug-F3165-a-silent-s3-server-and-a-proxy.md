# F3165. A silent S3 server holds a command for minutes, and a proxy is used unasked

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** `backup --list` still waited after 150 s. And `HTTPS_PROXY` was used, though the guide says that nothing else is asked for an address.

**Cause.** Each of six tries could be silent for 60 s. The HTTP library reads the proxy from the environment by default.

**Mend.** All tries share half a minute, and a try ends after 20 s of silence. Once a request has been given up, later ones fail at once. No proxy is used. A 408 and a RequestTimeout are now tried again.

**Test.** The cases of F3165, which fail on 0.3.0. The tester's script ended after 44 s.

**Cost.** A site that reached S3 only through a proxy must name a gateway in `AWS_ENDPOINT_URL`.
