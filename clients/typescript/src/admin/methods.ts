/** The methods of the gRPC service `Admin` that the client calls. */

import * as admin from "../generated/logkv/v1/admin.js";
import type { UnaryMethod } from "../requests/unary.js";
import type { Codec } from "../transport/wire.js";

const { Acknowledgement } = admin;

export const GET_STATUS = defineMethod("GetStatus", admin.GetStatusRequest, admin.Status, "none");
export const GET_USAGE = defineMethod(
  "GetUsage",
  admin.GetUsageRequest,
  admin.GetUsageResponse,
  "none",
);
export const GET_TENANT_LIMITS = defineMethod(
  "GetTenantLimits",
  admin.GetTenantLimitsRequest,
  admin.TenantLimits,
  "none",
);
export const SET_TENANT_LIMITS = defineMethod(
  "SetTenantLimits",
  admin.SetTenantLimitsRequest,
  Acknowledgement,
);
export const GET_TENANT_RETENTION = defineMethod(
  "GetTenantRetention",
  admin.GetTenantRetentionRequest,
  admin.Retention,
  "none",
);
export const SET_TENANT_RETENTION = defineMethod(
  "SetTenantRetention",
  admin.SetTenantRetentionRequest,
  Acknowledgement,
);
export const DELETE_TENANT = defineMethod(
  "DeleteTenant",
  admin.DeleteTenantRequest,
  admin.DeleteTenantResponse,
);
export const CREATE_TOKEN = defineMethod(
  "CreateToken",
  admin.CreateTokenRequest,
  admin.CreateTokenResponse,
);
export const LIST_TOKENS = defineMethod(
  "ListTokens",
  admin.ListTokensRequest,
  admin.ListTokensResponse,
  "none",
);
export const LIST_ADMIN_EVENTS = defineMethod(
  "ListAdminEvents",
  admin.ListAdminEventsRequest,
  admin.ListAdminEventsResponse,
  "none",
);
export const LIST_PUBLIC_KEYS = defineMethod(
  "ListPublicKeys",
  admin.ListPublicKeysRequest,
  admin.ListPublicKeysResponse,
  "none",
);
export const REVOKE_TOKEN = defineMethod("RevokeToken", admin.RevokeTokenRequest, Acknowledgement);
export const REVOKE_TENANT_TOKENS = defineMethod(
  "RevokeTenantTokens",
  admin.RevokeTenantTokensRequest,
  Acknowledgement,
);
export const UPGRADE_FORMAT = defineMethod(
  "UpgradeFormat",
  admin.UpgradeFormatRequest,
  Acknowledgement,
);
export const ENABLE_FAST_LOG = defineMethod(
  "EnableFastLog",
  admin.EnableFastLogRequest,
  Acknowledgement,
);
export const DISABLE_FAST_LOG = defineMethod(
  "DisableFastLog",
  admin.DisableFastLogRequest,
  Acknowledgement,
);
export const DRAIN_NODE = defineMethod(
  "DrainNode",
  admin.DrainNodeRequest,
  admin.DrainNodeResponse,
);
export const UNDRAIN_NODE = defineMethod(
  "UndrainNode",
  admin.DrainNodeRequest,
  admin.DrainNodeResponse,
);

function defineMethod<Request, Response>(
  name: string,
  requestCodec: Codec<Request>,
  responseCodec: Codec<Response>,
  effect: UnaryMethod<Request, Response>["effect"] = "idempotent",
): UnaryMethod<Request, Response> {
  return { name: `Admin/${name}`, requestCodec, responseCodec, effect };
}
