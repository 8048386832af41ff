//! Tells the caller of a `DoPut` where its write stands, in the reply's header `last_write`.
//!
//! The Flight SQL library builds those replies itself, so the header is added around it.

use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use tidemark_base::WriteAt;
use tonic::codegen::{BoxFuture, Service, http};
use tonic::server::NamedService;

/// Comes with each request, for its call to fill in.
#[derive(Clone, Default)]
pub struct Receipt(pub Arc<OnceLock<WriteAt>>);

#[derive(Clone)]
pub struct WithReceipts<S>(pub S);

impl<S: NamedService> NamedService for WithReceipts<S> {
    const NAME: &'static str = S::NAME;
}

impl<S, In, Out> Service<http::Request<In>> for WithReceipts<S>
where
    S: Service<http::Request<In>, Response = http::Response<Out>, Future: Send + 'static>,
{
    type Response = S::Response;
    type Error = S::Error;
    type Future = BoxFuture<S::Response, S::Error>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, mut request: http::Request<In>) -> Self::Future {
        let receipt = Receipt::default();
        request.extensions_mut().insert(receipt.clone());
        let response = self.0.call(request);
        Box::pin(async move {
            let mut response = response.await?;
            let place = receipt.0.get().map(|at| format!("{}/{}", at.region, at.position));
            if let Some(Ok(place)) = place.map(http::HeaderValue::try_from) {
                response.headers_mut().insert("last_write", place);
            }
            Ok(response)
        })
    }
}
