//! Errors in OpenAI's format.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};

use crate::backend::Refusal;

const UNAVAILABLE_MESSAGE: &str = "the model is temporarily unavailable; try again later";

/// An error response, or the last event of a failed stream.
#[derive(Debug)]
pub(crate) struct ApiError {
    status: StatusCode,
    code: &'static str,
    parameter: Option<String>,
    message: String,
    /// The cause in the terms of the run's operators, which `message` avoids.
    detail: Option<String>,
}

impl ApiError {
    pub(crate) fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        Self { status, code, parameter: None, message: message.to_string(), detail: None }
    }

    /// Creates a 400 error about one request parameter.
    pub(crate) fn for_parameter(code: &'static str, parameter: &str, message: impl ToString) -> Self {
        Self { parameter: Some(parameter.to_owned()), ..Self::new(StatusCode::BAD_REQUEST, code, message) }
    }

    pub(crate) fn for_invalid_value(parameter: &str, message: impl ToString) -> Self {
        Self::for_parameter("invalid_value", parameter, message)
    }

    pub(crate) fn from_internal(error: impl ToString) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "internal_error", error)
    }

    pub(crate) fn from_unavailable(cause: impl ToString) -> Self {
        let error = Self::new(StatusCode::SERVICE_UNAVAILABLE, "service_unavailable", UNAVAILABLE_MESSAGE);
        Self { detail: Some(cause.to_string()), ..error }
    }

    /// Whether an immediate retry of the same request would get the same error.
    fn is_permanent(&self) -> bool {
        !matches!(self.code, "request_timeout" | "rate_limit_exceeded" | "service_unavailable" | "internal_error")
    }

    pub(crate) fn to_json(&self) -> Value {
        let error_type = match self.status {
            _ if self.code == "insufficient_quota" => self.code,
            StatusCode::UNAUTHORIZED => "authentication_error",
            StatusCode::TOO_MANY_REQUESTS => "rate_limit_error",
            status if status.is_server_error() => "server_error",
            _ => "invalid_request_error",
        };
        let mut error =
            json!({"message": self.message, "type": error_type, "param": self.parameter, "code": self.code});
        if let Some(detail) = &self.detail {
            error["detail"] = json!(detail);
        }
        json!({"error": error})
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let (status, code) = match refusal {
            Refusal::InvalidApiKey => (StatusCode::UNAUTHORIZED, "invalid_api_key"),
            Refusal::InvalidRequest(_) => (StatusCode::BAD_REQUEST, "invalid_request"),
            Refusal::PermissionDenied(_) => (StatusCode::FORBIDDEN, "permission_denied"),
            Refusal::UnknownModel(_) => (StatusCode::NOT_FOUND, "model_not_found"),
            Refusal::IdempotencyConflict(_) => (StatusCode::CONFLICT, "idempotency_conflict"),
            Refusal::InsufficientQuota(_) => (StatusCode::TOO_MANY_REQUESTS, "insufficient_quota"),
            Refusal::RateLimited(_) => (StatusCode::TOO_MANY_REQUESTS, "rate_limit_exceeded"),
            Refusal::Unavailable(_) => return Self::from_unavailable(refusal),
        };
        Self::new(status, code, refusal)
    }
}

/// The jitter keeps clients that were refused together from returning together.
pub(crate) fn draw_retry_seconds() -> u32 {
    rand::random_range(1..=3)
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(self.to_json())).into_response();
        let headers = response.headers_mut();
        if self.is_permanent() {
            // OpenAI's clients retry every 409 and 429 unless this header forbids it.
            headers.insert("x-should-retry", HeaderValue::from_static("false"));
        }
        if self.code == "rate_limit_exceeded" {
            // An idle connection of a refused client would keep another account out.
            headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        match self.status {
            StatusCode::UNAUTHORIZED => {
                headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
            }
            _ if self.code == "insufficient_quota" => {
                headers.insert(header::RETRY_AFTER, HeaderValue::from(60));
            }
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                headers.insert(header::RETRY_AFTER, HeaderValue::from(draw_retry_seconds()));
            }
            _ => {}
        }
        response
    }
}
