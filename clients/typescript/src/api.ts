// The messages of tideline.proto.
import { tideline } from "../generated/api";

export import api = tideline.v1;
