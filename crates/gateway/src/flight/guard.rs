//! Who calls on a socket. A call is let in before its body is read.

use std::task::{Context, Poll};

use tonic::codegen::{BoxFuture, Service, http};

use super::socket::Caller;
use super::status;

#[derive(Clone)]
pub struct Guarded<S>(pub S);

impl<S, In, Out> Service<http::Request<In>> for Guarded<S>
where
    S: Service<http::Request<In>, Response = http::Response<Out>, Future: Send>,
    S: Clone + Send + 'static,
    In: Send + 'static,
    Out: Default,
{
    type Response = S::Response;
    type Error = S::Error;
    type Future = BoxFuture<S::Response, S::Error>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: http::Request<In>) -> Self::Future {
        let mut service = self.0.clone();
        Box::pin(async move {
            let (mut head, body) = request.into_parts();
            match Caller::admit(&head).await {
                Ok(peer) => head.extensions.insert(peer),
                Err(error) => return Ok(status(error).into_http()),
            };
            service.call(http::Request::from_parts(head, body)).await
        })
    }
}
